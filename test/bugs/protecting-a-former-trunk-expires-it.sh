#!/bin/bash
# Title: To give a former trunk a rule, such as --no-force, has it deleted by a wide rule's time to live, from which it was spared until then.
# Class: loss
# Takes: plain use
# Promise: D15, "Trunk, a former trunk and refs with --no-delete never expire"; `repo rename-trunk --help`: "The old name stays as a branch that does not expire".
# Shows: After a rename, a change lands on main, and `policy set demo '*' --ttl` spares it. `policy set demo main --no-force` then has it deleted at once, with that change.
#   The control leaves that last command out.
# Cause: Policy.RuleFor in internal/server/api/policy.go begins a new rule as a copy of the wider one, time to live included. Repo.TimeToLive takes that for the former trunk's own.
# Lead: Begin a former trunk's new rule with no time to live, so that only --ttl gives it one.
. "$BUGS/lib.sh"
REPLICAS=1 FLAGS="--grace 3s"
begin
has() { local refs; refs=$(git ls-remote origin 2>/dev/null) || broken "no listing"; grep -q "refs/heads/$1$" <<<"$refs"; }
expired() { ! has topic; }
await_expiry() { git push -q origin HEAD~:refs/heads/topic && within 90 expired && sleep 3 || broken "nothing expired"; }
coppice repo rename-trunk demo next >/dev/null || broken "no rename"
commit late && git push -q origin HEAD:refs/for/main 2>/dev/null || broken "no landing"
coppice policy set demo '*' --ttl 5s >/dev/null || broken "no rule"
await_expiry
if triggered; then coppice policy set demo main --no-force >/dev/null || broken "no rule for main"; fi
await_expiry
has main && sound
fault "the former trunk has expired, and no ref has its last commit"
