#!/bin/bash
# Title: Once any branch of a repository requires an approval, a change of several commits for a branch that only requires tests is refused while any shard is down.
# Class: broken promise
# Takes: a rare fault (two of one group's three nodes are down, in a cluster of nine)
# Promise: docs/promises.md, "With a whole shard down among nine nodes or more, other shards' branches go on".
# Shows: on branches that answer and take a change of one commit, none of a dozen changes of twelve commits is taken. In the control main has no such rule.
# Cause: repo/checks/queuers.go. Each admission reads and writes a note in the slot of every one of its commits, if any rule of the repository excludes pushers.
# Lead: for a branch that needs no approval, keep what cannot be written in the change's record, and have rounds write it; or keep these notes in one slot. Or else record the cost.
. "$BUGS/lib.sh" && . "$BUGS/lib_fleet.sh"
NODES=9
begin
git push -q origin $(seq -f 'main:refs/heads/r%g' 12) && coppice policy set demo 'r*' --require-check tests >/dev/null || broken set-up
if triggered; then coppice policy set demo main --require-approval review >/dev/null || broken "no rule"; fi
for i in $(seq 12); do git checkout -q origin/main; commit "e$i"; git push -q origin HEAD:refs/for/r$i 2>/dev/null || broken "not queued"; done
git checkout -q origin/main; for j in $(seq 11); do commit "f$j"; done; stack=$(git rev-parse HEAD)
crash 7 8; sleep 10
small() { for k in $(seq 8); do id=$(git commit-tree -p origin/main -m "$1 $k" "$stack^{tree}"); git push -q origin "$id:refs/for/$1" 2>/dev/null && return; done; false; }
large() { for k in $(seq 12); do id=$(git commit-tree -p "$stack" -m "$1 $k" "$stack^{tree}"); git push -q origin "$id:refs/for/$1" 2>/dev/null && return; done; false; }
for i in $(seq 12); do
  ( [ -n "$(tip r$i)" ] || exit; echo >>"$work/live"; small r$i || exit; echo >>"$work/small"; large r$i && echo >>"$work/large" ) & pushers+=($!)
done
wait "${pushers[@]}"; touch "$work"/{live,small,large}
said="$(wc -l <"$work/live") branches answer, $(wc -l <"$work/small") of them take a change of one commit, and $(wc -l <"$work/large") of those one of twelve"
[ -s "$work/small" ] || broken "$said"
[ -s "$work/large" ] || fault "$said"
sound "$said"
