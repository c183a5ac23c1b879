#!/bin/bash
# Title: Once `mend` has given up a lost pack of the ref log, `ref log` succeeds with too few entries, and shows no sign of that.
# Class: wrong answer
# Takes: a rare fault
# Promise: D63, "a reader fails rather than get too few entries".
# Shows: a branch has 121 entries. The packs are lost, and are mended from a clone. `mend` says once that it gave up a part of the log. Every
#   later reader gets 25 to 41 of the entries, as if those were all. Seen in 3 runs of 3. The control loses nothing.
# Cause: maintain/mend/log.go, GiveUpLog and drop, only take the pack out of its slot's archive, and tell their caller. The archive keeps no
#   note of it, so a reader cannot tell the hole from the end of the retention.
# Lead: leave in the archive the time up to which entries were given up, until the retention passes it. A page that reaches that far says so,
#   in the API and in `ref log`. The mirror, which decides by the log who last moved a ref, should then hold the ref, and a backup should carry
#   the note. To fail such reads for a whole week would keep the letter of the promise, but hide the entries that are left.
. "${BUGS:?run this with ./try}/lib.sh"
. "$BUGS/lib_fleet.sh"
REPLICAS=1 FLAGS="--grace 2s"
begin
one=$(git rev-parse HEAD) && commit two && two=$(git rev-parse HEAD) && git push -q origin main main:busy 2>/dev/null || broken "push"
move() { api v1/repos/demo/refs/heads/busy -f -o /dev/null -X PUT -d "{\"old\": \"$1\", \"new\": \"$2\"}"; }
for _ in $(seq 60); do move "$two" "$one" && move "$one" "$two" || broken "an update"; done
sleep 5 # Workers archive the log meanwhile.
stop 0
triggered && rm -rf "$work/n0/packs" "$work/n0/cache"
start 0 && within 60 ready 0 || broken "the restart"
coppice fsck demo >/dev/null 2>&1
coppice mend demo . 2>&1 | grep 'gave up'

coppice ref log demo busy --limit 1000 --json >"$work/log" 2>"$work/said" || sound "the reader failed: $(cat "$work/said")"
count=$(jq '.entries | length' "$work/log")
((count < 121)) || sound "all 121 entries are there"
coppice ref log demo busy --limit 1000 >>"$work/log" 2>&1
grep -qiE 'gap|lost|missing|given up|incomplete' "$work/log" "$work/said" && sound "the log shows its hole"
fault "\`ref log\` succeeds with $count of 121 entries, and no sign of the rest"
