#!/bin/bash
# Title: A waiting change cannot be withdrawn while the bucket is down.
# Class: broken promise
# Takes: an ordinary fault
# Promise: checks.md, its credential or an administrator may withdraw a change. 065f5527 lets them: 1639cd7b caused it.
# Shows: main has moved since the change came, and has aged into the bucket. In the control the bucket stays up.
# Cause: service/mergequeue/withdraw.go, Withdraw, fails if branch.go, landIfThere, cannot read the branch's packs.
. "$BUGS/lib.sh"; . "$BUGS/lib_packs.sh"; . "$BUGS/lib_fleet.sh"
start_bucket
FLAGS="--grace 4s --bucket $bucket" REPLICAS=1
begin
coppice policy set demo main --require-check tests >/dev/null || broken "policy set"
queue() { git checkout -q --detach main && commit "$1" && git push -q origin HEAD:refs/for/main 2>/dev/null && git rev-parse HEAD; }
mistake=$(queue mistake) && other=$(queue other) && report "$other" tests pass && within 30 is "$other" landed || broken set-up
aged() { coppice explain --json demo main | jq -e '[.lines[].packs[].nodes // [] | .[]] | length == 0'; }
within 60 aged || broken "trunk did not move to the bucket"
stop 0 # which empties its caches
if triggered; then kill -KILL "$bucket_pid"; wait "$bucket_pid" 2>/dev/null; fi
start 0 && within 60 ready 0 || broken "the restart"
coppice queue withdraw demo "$mistake" >"$work/said" 2>&1
is "$mistake" dropped || fault "$(cat "$work/said")"
sound
