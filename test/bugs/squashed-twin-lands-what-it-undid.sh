#!/bin/bash
# Title: Of a change that was squashed onto main, another branch's copies land the first commit and leave out the last, so main gets a file that no tip had.
# Class: wrong answer
# Takes: plain use (a change of two commits is squashed onto main and rebased onto a release branch, and work on that branch is then sent to main)
# Promise: D57, "What lands is the tree that Git's rebase, merge or squash would make"; D56.
# Shows: the first commit adds the file `password`, and the second removes it. Neither main, the release branch nor the pushed tip has it, and Git's
#   rebase does not. The push succeeds, and main has it. In the control the change is rebased onto main too. 065f5527 is right: 9109bc1f caused it.
# Cause: service/mergequeue/twins.go, isTwin. A squash stands for its last commit alone, so only that one's copy is a twin. rebase.go, rebase,
#   leaves the twin out, but picks the copies before it, whose edits the twin undid.
. "$BUGS/lib.sh"
REPLICAS=1
begin
{ git branch fix && commit shared && git push -q origin main main:refs/heads/release &&
  git checkout -q fix && commit password && git rm -q password && commit feature &&
  git push -q $(triggered && echo -o squash) origin fix:refs/for/main && git push -q origin fix:refs/for/release &&
  git fetch -q origin && git checkout -q origin/release && commit later && later=$(git rev-parse HEAD) &&
  git rebase -q origin/main; } >"$work/set-up" 2>&1 || broken "set-up: $(tail -3 "$work/set-up")"
git push -q origin "$later:refs/for/main" 2>"$work/said" || fault "Git rebases it cleanly, but: $(cat "$work/said")"
git fetch -q origin || broken "the fetch"
files() { git ls-tree --name-only "$1" | xargs; }
git diff --quiet HEAD origin/main || fault "main has: $(files origin/main). Git's rebase has: $(files HEAD)"
sound
