#!/bin/bash
# Title: `mirror --push` holds a branch whose name was used again after it expired, and then forces the old server's when the ref log runs out.
# Class: loss
# Takes: plain use (a time to live, and a name that is used again before the mirror's next round)
# Promise: moving-in.md, the mirror forces or deletes there "only if it can show that someone did the same here", and not if a ref "only expired"; D171.
# Shows: --log-retention 5s stands for the usual 7 days. No one forced or deleted anything, yet the first work ends on no ref of either server.
#   The control keeps the log. The release holds the branch for good, so a fix caused this.
# Cause: mirror/survey.go, readLog. With an empty log it sets replacedHere, though the record may be that of a new ref which never had that tip.
. "${BUGS:?run this with ./try}/lib_movers.sh"
export REPLICAS=1 NODES=1
cluster && pair app && must once && NEW=$(url 0 app)
must coppice policy set app 'agents/*' --ttl 5s
must git switch -c one main && must commit first-work && must git push "$NEW" one:agents/fix
must once --push 'agents/*'
[ "$(tip "$OLD" refs/heads/agents/fix)" = "$(git rev-parse one)" ] || broken "it did not go out"
gone() { [ "$(tip "$NEW/~" refs/heads/agents/fix)" = none ]; }
within 100 gone || broken "the branch did not expire"
must coppice policy set app 'agents/*' --ttl 14d
must git switch -c two main && must commit other-work && must git push "$NEW" two:agents/fix
once --push 'agents/*'
[ "$(tip "$OLD" refs/heads/agents/fix)" = "$(git rev-parse one)" ] || fault "it was forced at once"
expired() { [ "$(coppice ref log app agents/fix --json | jq '.entries | length')" = 0 ]; }
if triggered; then must coppice policy config app --log-retention 5s; within 100 expired || broken "the log did not expire"; fi
once --push 'agents/*'
[ "$(tip "$OLD" refs/heads/agents/fix)" = "$(git rev-parse one)" ] || fault "the mirror forced the last copy of the first work off the old server"
sound "the branch is still held"
