#!/bin/bash
# Title: The fix of a version that was dropped is taken, though the commit that it replaces has landed beneath a stack.
# Class: wrong answer
# Promise: docs/checks.md: a name covers the commits that its push first brought, and a new version is refused if the old has landed and the push is not built on it.
# Shows: BUG-TEST waits as "first", and is withdrawn (FAIL=1: is rejected by its check). BUG-NEXT lands. FIX-TEST as "first" is taken, and main has the bug beside its fix.
#   In the control the stack rests on the dropped version's tip, and the fix is refused as too late.
# Cause: mergequeue/revise.go calls refuseLandedPart only for versions that still wait.
REPLICAS=1
. "$BUGS/lib.sh"
begin
base=$(git rev-parse HEAD) ann=$(token --repo demo --write --name ann)
coppice policy set demo main --require-approval review >/dev/null || broken "no rule"
try() { git push "$(TOKEN=$ann url 0)" -o "change=$1" "$2:refs/for/main" >../pushed 2>&1; }
queue() { try "$@" || broken "not queued: $(cat ../pushed)"; }
land() { coppice queue approve demo "$1" >/dev/null && timeout 60 "$COPPICE" queue wait demo "$1" >/dev/null 2>&1; }
commit bug && commit test same && queue first HEAD; old=$(git rev-parse HEAD)
triggered && git checkout -q HEAD~
commit next && queue second HEAD
if [ -n "${FAIL:-}" ]; then
  curl -sf -u "me:$COPPICE_TOKEN" -H 'Content-Type: application/json' -d '{"state":"failure","context":"review"}' "$COPPICE_URL/api/v3/repos/coppice/demo/statuses/$old" >/dev/null
  timeout 20 "$COPPICE" queue wait demo "$old" 2>&1 | tail -1
else coppice queue withdraw demo "$old" >/dev/null || broken "not withdrawn"; fi
land "$(git rev-parse HEAD)" || broken "the stack did not land"
git checkout -q "$base" && commit fix && commit test same
try first HEAD || sound "$(grep rejected ../pushed)"
land "$(git rev-parse HEAD)"
git fetch -q origin main || broken "no fetch"
! git cat-file -e FETCH_HEAD:bug 2>/dev/null || fault "the new version was taken, and main has: $(git log --format=%s FETCH_HEAD | paste -sd,)"
sound
