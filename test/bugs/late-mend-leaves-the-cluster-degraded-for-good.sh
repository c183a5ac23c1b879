#!/bin/bash
# Title: A mend from a backup passes, but the cluster stays degraded for good, if the lost pack was of a branch that was deleted over a grace period before.
# Class: broken promise
# Takes: a rare fault: a lost pack, of a deleted branch on part of which another is stacked, and a mend that comes over a grace period after the deletion
# Promise: D182; docs/operators.md, such lost packs "go after the grace period"; D12 and D100, since the cluster is never healthy again.
# Shows: base is deleted, and topic keeps half of it. A backup is made, and base's pack is lost. Two grace periods later `mend` and `fsck` pass. Twenty periods after that,
#   `status` still says "1 packs are lost", and "the background task large keeps failing". A second mend changes nothing. The control mends within the grace period.
# Cause: internal/repo/line/lost.go. The line has been cut, and its last pack awaits a trim. Refill puts back the visible positions, and keeps the lost pack for the hidden rest.
#   That pack is wholly hidden, which only a cut removes, but lineUses.keeps sees nothing due. So `trim` tries to read it for ever, and checkLost counts it.
# Lead: Have largeTask or retirement cut a line that is not retiring and whose last pack is wholly hidden. That also puts right the clusters that are in this state.
. "$BUGS/lib.sh"; . "$BUGS/lib_packs.sh"
REPLICAS=1
begin
git checkout -qb base
for k in 1 2 3 4; do commit_noise "file$k" 1500; done
push origin base 2>/dev/null && git checkout -qb topic base~2 && commit own && push origin topic 2>/dev/null && push origin :base 2>/dev/null || broken "no push"
coppice explain demo topic --json | grep -q refs/heads/base || broken "topic does not borrow from base"
cd ..
coppice backup demo place >/dev/null 2>&1 || broken "no backup"
stop 0; rm -r n0/packs/files/*/* n0/cache; start 0; within 60 ready 0 || broken "no restart"
coppice fsck demo 2>&1 | grep -q "is lost" || broken "nothing was lost"
mend() { coppice mend demo place >mended 2>&1 || broken "no mend: $(tail -2 mended)"; }
triggered || mend
coppice settings set grace 3s >/dev/null # in place of a wait of hours
if triggered; then
  within 90 grep -q 'task=large' n0.log || broken "the line was not cut"
  mend
fi
sleep 15
mend
within 60 healthy && sound
fault "$(coppice status | grep -E '^The cluster|are lost|keeps failing on' | cut -c1-150 | xargs -d '\n')"
