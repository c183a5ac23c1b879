#!/bin/bash
# Title: The guide's last import brings back a commit that was forced off a branch here, if a later commit was forced off with it.
# Class: wrong answer
# Takes: plain use
# Promise: D171, a ref that was pushed to here is held; D54, an import names what it leaves. journal/bugs/import-winds-a-branch-forward.md calls this fixed while the log is kept.
# Shows: topic is mirrored at A-B. Someone pushes C here, and then forces topic back to A, since B has a secret. The mirror holds topic. The import of step 3
#   succeeds, names nothing, and puts topic at B. The control pushes no C, and the import then refuses topic as "forced off here".
# Cause: `undoing` in client/importer/dropped.go asks only whether the source has the dropped tip itself, has(u.New, e.Old). The source lacks C.
# Lead: Hold the branch if the update brings any commit of e.New..e.Old. Fetch the dropped tip, or go on to the older entries' tips, which the log has.
. "$BUGS/lib_movers.sh"
cluster; pair app
must git checkout -b topic; must commit good; good=$(git rev-parse HEAD); must commit secret; must git push "$OLD" topic
once >/dev/null || broken "the mirror failed: $(cat "$work/said")"
if triggered; then must commit more; must git push "$NEW" topic; fi
must git push --force "$NEW" "$good:refs/heads/topic"
once
[ "$(tip "$NEW" refs/heads/topic)" = "$good" ] || broken "the mirror moved it"
must git clone --mirror "$OLD" "$work/last.git"
coppice import app "$work/last.git" --all-refs; status=$?
[ "$(tip "$NEW" refs/heads/topic)" = "$good" ] || fault "the import ended with $status, and topic has the commit that was forced off again"
sound
