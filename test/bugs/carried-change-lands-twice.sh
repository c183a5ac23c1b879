#!/bin/bash
# Title: A change that has landed beneath a squash, and was then reverted, lands again when its push is repeated.
# Class: broken promise. The release has it too.
# Takes: plain use
# Promise: D147, "lands once ... whatever crashes or is repeated"; D56, "That holds after a revert". But D56 also says "Of a squashed change only the last commit counts as landed".
# Shows: it is "landed", and then waits and lands again, so main has the reverted file back. In the control the change that carries it is no squash.
# Cause: service/mergequeue/beneath.go, landedBeneath, calls it landed, but batch.find does not go by a squash's parts.
. "${BUGS:?run this with ./try}/lib.sh"
. "$BUGS/lib_fleet.sh"
REPLICAS=1 && begin
coppice policy set demo main --require-check tests >/dev/null || broken "the rule"
ci() { coppice check set demo "$(change $1 .candidate.commit)" tests ${2:-pass}; over $1; }
send() { git push -q "$@" origin HEAD:refs/for/main 2>"$work/said" || broken "$(cat "$work/said")"; sent=$(git rev-parse HEAD); }
land() { within 30 ci $1 && is $1 landed || broken "$1 did not land: $(change $1 .message)"; }
commit bad && send && lower=$sent
commit upper && send $(triggered && echo -o squash) && land $sent && land $lower
git fetch -q origin && git reset -q --hard origin/main && git rm -q bad && git commit -qm Revert && send && land $sent
git reset -q --hard $lower && send && land $lower && git fetch -q origin
git cat-file -e origin/main:bad 2>/dev/null && fault "it has landed twice"
sound
