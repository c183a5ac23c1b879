#!/bin/bash
# Title: Under `--secrets`, each KiB of one file costs a node about a second of a core, which its budget barely counts.
# Class: security
# Takes: a writer's token
# Promise: docs/threat-model.md, "Each request and each merge has a budget", which should end it after some 15 s; budget.go, "A slice of work takes a core about a millisecond".
# Shows: Two pushes of 20 KiB of "Private-Lines: 1 ", again and again, cost a node 40 s. Pushes to another repository go on.
#   A file of 1 MiB would take a quarter of an hour. 0.5 takes 50 ms, and so does the control, which has another word.
# Cause: rules/secrets.go. That start is itself a header to keyBegins, so each occurrence runs 2,048 bytes through hundreds of states of inKey{0,200}?.
#   findSecret charges it 2,048 bytes of work, which is under a thousandth of its cost, so the request keeps its slice and passes for a short one.
# Lead: Find a key's body by a plain scan, with no counted repetition.
. "$BUGS/lib.sh"
REPLICAS=1 LAUNCH="env GOMAXPROCS=1" begin
{ coppice rule add demo secrets --secrets && coppice repo create other && git push -q "$(url 0 other)" main; } >/dev/null 2>&1 || broken "set-up"
writer=$(token --name writer --repo demo --write) word=Private && triggered || word=Public
cpu() { awk '{ print ($14 + $15) * 10 }' "/proc/${pid[0]}/stat"; } # in ms
before=$(cpu) pushers=() longest=0
for i in 1 2; do
  git switch -q --detach main && commit notes "$i $(printf "$word-Lines: 1 %.0s" $(seq 1200))" && id=$(git rev-parse HEAD) || broken "commit"
  git push -q "$(TOKEN=$writer url 0)" "$id:refs/heads/notes$i" 2>/dev/null & pushers+=($!)
done
git switch -q main
while kill -0 "${pushers[@]}" 2>/dev/null; do
  commit small && began=$(date +%s%3N) && git push -q "$(url 0 other)" main 2>/dev/null || failed=$((failed + 1))
  took=$(($(date +%s%3N) - began)) && longest=$((took > longest ? took : longest)) && sleep 1
done
wait "${pushers[@]}"; [ "$(git ls-remote origin 'notes*' 2>/dev/null | wc -l)" = 2 ] || echo "a push was not taken"
said="two files of 20 KiB cost $(($(cpu) - before)) ms of a core; a push to another repository took up to $longest ms, and ${failed:-0} failed"
(($(cpu) - before < 5000)) || fault "$said"
sound "$said"
