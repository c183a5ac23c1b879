#!/bin/bash
# Title: If a version under `-o change` has two commits, the first still lands after it was replaced, beneath its pusher's own stack, and the fix is dropped as a conflict.
# Class: wrong answer
# Takes: plain use
# Promise: D192, a new version "replaces each of its pusher's waiting changes with another version of a pushed commit". docs/checks.md: versions "were both pushed with `-o change=NAME`".
# Shows: BUG-TEST is pushed under one name, and BUG-NEXT under another. FIX-TEST then replaces the first, and says nothing of the second. That lands the bug, and the fix
#   is dropped. In the control the stack rests on the version's tip, and is replaced with it. Release 0.5 fails both.
# Cause: service/mergequeue/revise.go, newRevision, gives the name to the tip alone. So a commit that a new version leaves out has no name by which its stacks are found.
# Lead: when a version is replaced, also replace the pusher's changes that have a commit which it brought and which the new version lacks, or at least name them.
REPLICAS=1
. "$BUGS/lib.sh"
begin
base=$(git rev-parse HEAD) ann=$(token --repo demo --write --name ann)
coppice policy set demo main --require-approval review >/dev/null || broken "no rule"
queue() { git push "$(TOKEN=$ann url 0)" -o "change=$1" HEAD:refs/for/main >../pushed 2>&1 || broken "not queued: $(cat ../pushed)"; }
state() { coppice queue show demo "$1" --json | jq -r '[.state, .reason // empty] | join(" ")'; }
commit code bug && commit test && queue first
triggered && git checkout -q HEAD~
commit next && queue second && stack=$(git rev-parse HEAD)
git checkout -q "$base" && commit code fix && commit test && queue first && fix=$(git rev-parse HEAD)
grep -q "$stack" ../pushed && sound "the push tells of the stack, which is $(state "$stack")"
for change in "$stack" "$fix"; do coppice queue approve demo "$change" >/dev/null; timeout 60 "$COPPICE" queue wait demo "$change" >/dev/null 2>&1; done
git fetch -q origin main || broken "no fetch"
[ "$(git show FETCH_HEAD:code)" = fix ] || fault "main has the $(git show FETCH_HEAD:code) of the version that was replaced, and the new version is $(state "$fix")"
sound
