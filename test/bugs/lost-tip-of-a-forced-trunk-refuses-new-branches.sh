#!/bin/bash
# Title: If trunk's tip is lost, and came by a force-push, a rule on content still refuses every new branch for what trunk has.
# Class: broken promise
# Takes: a rare fault (every copy of one pack is lost)
# Promise: docs/rules.md, "What trunk has passes everywhere".
# Shows: trunk has docs/ from before a rule that denies it. Its last pack is lost. A new branch on trunk's sound parent, which changes only src/, is refused for docs/. In the control trunk was never forced.
# Cause: service/push/history.go, lastOfTrunk, excuses nothing when the lost pack is the first of trunk's own line, though the line's bases have all of trunk's earlier history.
# Lead: there, excuse what the line covers of its bases.
REPLICAS=1
. "$BUGS/lib.sh"
begin
quiet() { "$@" >"$work/out" 2>&1 || broken "$*: $(tail -2 "$work/out")"; }
quiet coppice policy set demo main --allow-force
commit docs/old && commit sound && quiet git push origin main && sound=$(git rev-parse HEAD)
if triggered; then commit mistake && quiet git push origin main && git reset -q --hard "$sound"; fi
head -c 3000000 /dev/urandom >data && git add data && git commit -qm data && quiet git push -f origin main
quiet coppice rule add demo fixed --deny-path 'docs/**'
stop 0; find "$work/n0/packs" -type f -size +2900k -size -3100k -print -delete | grep -q . || broken "no pack"
rm -rf "$work/n0/cache"; start 0 && within 60 coppice ref list demo || broken "the restart"
coppice fsck demo >"$work/fsck" 2>&1 && broken "nothing is lost"
git checkout -q "$sound" && commit src/new
git push origin HEAD:refs/heads/topic >"$work/out" 2>&1 || fault "$(grep -a 'rejected\|fatal' "$work/out")"
sound
