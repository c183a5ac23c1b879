#!/bin/bash
# Title: A change has landed beneath a squash. A squash that is built on it and deletes its file lands without the deletion. Rebase onto the branch after a squash.
# Class: wrong answer (an edit of a landed change is silently left out). The release has it too.
# Takes: plain use
# Promise: D56, a change built on a landed one "adds only its own commits"; D147. But D56 also says "Of a squashed change only the last commit counts as landed".
# Shows: all three are "landed", and main keeps the file. In the control the change that carries the lower is no squash. STYLE=merge sends the deletion as a merge.
# Cause: service/mergequeue/beneath.go, landedBeneath, calls the lower landed, but the branch does not, so mergeWhole takes a base from before it.
. "${BUGS:?run this with ./try}/lib.sh"
. "$BUGS/lib_fleet.sh"
REPLICAS=1 && begin
coppice policy set demo main --require-check tests >/dev/null || broken "the rule"
ci() { coppice check set demo "$(change $1 .candidate.commit)" tests ${2:-pass}; over $1; }
send() { git push -q "$@" origin HEAD:refs/for/main 2>"$work/said" || broken "$(cat "$work/said")"; sent=$(git rev-parse HEAD); }
land() { within 30 ci $1 && is $1 landed || broken "$1 did not land: $(change $1 .message)"; }
commit secret && send && lower=$sent
commit upper && send $(triggered && echo -o squash) && land $sent && land $lower
git reset -q --hard $lower && git rm -q secret && git commit -qm "Delete the secret" && commit other && send -o ${STYLE:-squash} && land $sent && git fetch -q origin
git cat-file -e origin/main:secret 2>/dev/null && fault "the deletion has landed, and main has the file"
sound
