#!/bin/bash
# Title: A mirror puts back a commit that was pushed to both servers and then forced off here, if no round came in between.
# Class: wrong answer
# Takes: plain use, between two rounds
# Promise: D171, a mirror holds a ref that was pushed to here; moving-in.md, with --push it "pushes it out, even if forced".
# Shows: topic is mirrored at A. B is pushed to both servers, and then forced off here. `mirror --once --push topic` succeeds, and topic is at B here again.
#   The control runs a round before the force-push, and B then goes from both.
# Cause: `readRecords` in client/mirror/survey.go takes a ref that is at the agreed tip for unmoved, and skips its log, though its record names another pusher.
# Lead: Read the log whenever the last pusher is not the mirror, and hold the ref if someone has replaced a tip that the other server still has.
. "$BUGS/lib_movers.sh"
cluster; pair app
good=$(git rev-parse HEAD); must git push "$OLD" main:refs/heads/topic; must once
must commit secret; must git push "$OLD" HEAD:topic; must git push "$NEW" HEAD:topic
triggered || must once --push topic
must git push --force "$NEW" "$good:topic"
once --push topic; status=$?
[ "$(tip "$NEW" refs/heads/topic)" = "$good" ] || fault "the mirror ended with $status, and topic has the commit that was forced off again"
sound
