#!/bin/bash
# Title: A commit that was forced off main is landed again by a waiting change that is built on another branch's copy of it.
# Class: security
# Takes: plain use (a commit lands on main and on a release branch, work on that branch waits for main, and the commit is forced off both)
# Promise: D151, "The queue lands no pushed commit that lacks an approval, or that was forced off the branch while its change waited."
# Shows: main has the secret again, in a commit whose coppice-landed header names the very commit that was forced off. In the control the work is
#   built on the pushed commit, and is dropped. 065f5527 has it too.
# Cause: service/mergequeue/branch.go, dropIfBringsBack, seeks each of Change.Commits by its own id, and not by those that it stands for. The copy
#   was left out as a twin (twins.go) at admission, but stays in Commits, and is no twin once its original has gone.
. "$BUGS/lib.sh" && . "$BUGS/lib_fleet.sh"
REPLICAS=1
begin
{ git branch fix && commit shared && git push -q origin main:refs/heads/release && commit other && clean=$(git rev-parse HEAD) && git push -q origin main &&
  git checkout -q fix && commit secret && git push -q origin fix:refs/for/main && git push -q origin fix:refs/for/release && git fetch -q origin; } >/dev/null 2>&1 || broken set-up
coppice policy set demo main --require-check tests --allow-force >/dev/null || broken "policy set"
triggered && git checkout -q origin/release
commit work && later=$(git rev-parse HEAD) && git push -q origin HEAD:refs/for/main 2>/dev/null || broken "the push"
report "$clean" tests pass
git push -qf origin "$clean:main" "$clean~:release" || broken "the force-push"
sleep 2
pass() { over "$1" || { coppice check set demo "$(change "$1" .candidate.commit)" tests pass; false; }; }
within 60 pass "$later" && git fetch -q origin || broken "the change did not end"
git cat-file -e origin/main:secret 2>/dev/null && fault "the secret is back on main, as a copy of $(git cat-file -p origin/main~ | grep -o "$(git rev-parse fix)")"
sound "$(change "$later" '.message // .state')"
