#!/bin/bash
# Title: If a commit is forced off while a backup runs, the restored branch lacks it, and the restored queue lands it again.
# Class: security
# Takes: plain use (a force-push between a backup's reading of the statuses and of the refs)
# Promise: D151, "The queue lands no pushed commit ... that was forced off the branch while its change waited"; D153.
# Shows: the restored main is at the clean tip, and gets the secret back once CI passes. In the control the force-push comes before the backup.
# Cause: client/backup/notes.go, saveNotes, reads the queue's head before the refs, so the backup has the force-push without its Discard.
. "$BUGS/lib.sh" && . "$BUGS/lib_fleet.sh"
REPLICAS=1
mkdir "$work/proxy" && python3 "$BUGS/lib_backups.py" 8400 7400 "$work/proxy" &
begin
coppice policy set demo main --require-check tests --allow-force >/dev/null || broken "policy set"
clean=$(git rev-parse HEAD)
commit secret && secret=$(git rev-parse HEAD) && commit work && later=$(git rev-parse HEAD)
git push -q origin HEAD:refs/heads/topic || broken "the topic"
for c in $secret $later; do git push -q origin "$c:refs/for/main" 2>/dev/null || broken "the push of $c"; done
report "$secret" tests pass && report "$clean" tests pass && within 30 is "$secret" landed || broken "the first change did not land"
force() { git push -qf origin "$clean:main" && within 30 is "$later" dropped && sleep 2 || broken "the force-push"; }
triggered || force
echo read-refs >"$work/proxy/after" # the first such request now comes before the notes
echo read-refs >"$work/proxy/hold" # as when there are many statuses to save
COPPICE_URL=http://127.0.0.1:8400 "$COPPICE" backup demo "$work/backups" >"$work/out" 2>&1 &
saving=$!
within 30 test -e "$work/proxy/held" || broken "the backup was not held"
force
rm "$work/proxy/hold" && wait $saving && coppice restore copy "$work/backups" >"$work/out" 2>&1 || broken "$(tail -1 "$work/out")"
is_idle() { coppice ref list copy refs/queue/ | while read -r id _; do coppice check set copy "$id" tests pass; done; ! coppice queue list copy | grep -q "${later:0:7}"; }
within 60 is_idle && git fetch -q "$(url 0 copy)" main || broken "the restored queue does not empty: $(coppice queue list copy)"
git cat-file -e FETCH_HEAD:secret 2>/dev/null && fault "the restored queue has landed the secret that was forced off"
sound "$(coppice queue show copy "$later" 2>&1 | grep Dropped)"
