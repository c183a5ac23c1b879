#!/bin/bash
# Title: A `rename-trunk` that is refused leaves trunk's rules on content on the other branch, whose pushes they then refuse.
# Class: broken promise
# Takes: plain use
# Promise: D190, a rule binds by its `--refs`, and "refuses only [an update] that breaks it".
# Shows: A rule is for main alone. The rename to old is refused, since that has not passed main's checks. The rule now lists old too, and nothing has said so.
#   The control leaves the rename out. 0.5 changes nothing.
# Cause: changeRepo in api/repos.go runs refuseUnjudgedTrunk, which stores the wider rules, before checkNewTrunk takes its first look.
# Lead: Make every check that only reads before the first that writes.
. "$BUGS/lib.sh" && . "$BUGS/lib_signers.sh"
REPLICAS=1 begin
{ git push -q origin main:old && commit second && git push -q origin main && coppice rule add demo ci --refs main --deny-path ci &&
  coppice policy set demo main --require-check tests; } >/dev/null 2>&1 || broken "set-up"
triggered && coppice repo rename-trunk demo old 2>/dev/null && broken "the rename was taken"
git switch -q old && echo x >ci && BRANCH=old taken && sound
fault "after a refused rename: $(coppice rule list demo | tail -1)"
