#!/bin/bash
# Title: `mend` from a clone that has the lost commit of a lately deleted branch passes and sends nothing, so `ref restore` fails, and says to run mend.
# Class: broken promise (the later commits' only copy goes at the end of the grace period)
# Takes: a lost pack, and a deletion shortly before the mend
# Promise: D69 and D114; CHANGELOG, mend "also puts back ... [packs] of branches that were lately deleted or forced".
# Shows: the branch's first pack is lost, and only the server has its second. mend says ok, and `ref restore` still says to run mend. In the control the branch is deleted after the mend.
# Cause: Mender.Damaged (maintain/mend) lists only live refs, so the fix of mend-passes-over-a-deleted-branch covers only backups.
. "$BUGS/lib.sh" && . "$BUGS/lib_packs.sh"
REPLICAS=1 FLAGS="--drain 100ms"
begin
commit_noise large 3000 && push origin HEAD:refs/heads/topic && git clone -q --no-local . "$work/good" || broken set-up
lose=$(find "$work/n0/packs" -type f -size +2900k -size -3300k)
[ -n "$lose" ] && commit precious && git push -q origin HEAD:refs/heads/topic && sleep 2 || broken set-up
delete() { git push -q origin :topic || broken "the deletion"; }
! triggered || delete
stop 0 && rm -rf $lose "$work/n0/cache" && start 0 && within 60 ready 0 || broken "no start"
coppice mend demo "$work/good" || broken "the mend failed"
triggered || delete
coppice ref restore demo topic || { coppice mend demo "$work/good" && coppice ref restore demo topic; } || fault "mend passed, and topic cannot be restored"
git clone -q "$(url 0)" "$work/again" 2>/dev/null || fault "the restore was acknowledged, and a clone fails"
sound
