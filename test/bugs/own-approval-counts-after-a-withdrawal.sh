#!/bin/bash
# Title: An author approves her own commit beneath another's change, though she has queued it as a tip, if she queued it for another branch, or withdrew it before the queue's next round.
# Class: security
# Takes: plain use
# Promise: D193, and docs/checks.md, "Whoever first queued a commit, or queued it as a tip, cannot approve it in any change".
# Shows: both ways land Ann's commit on main with no approval but her own. In the control her change waits for main, and her approval does not count. Release 0.5 fails all three.
# Cause: repo/checks/pushers.go. Trace reads only the notes of one branch's queue, and only as the upper change is admitted. Later pushers reach it by SharePushers,
#   which sees only the changes that wait when a round runs. Statuses count on every branch.
# Lead: keep a commit's pushers beside its statuses, for the whole repository, and write them at admission.
REPLICAS=1
. "$BUGS/lib.sh"
begin
ann=$(token --repo demo --write --name ann) bob=$(token --repo demo --write --name bob)
git push -q origin main:refs/heads/release || broken "no second branch"
for branch in main release; do coppice policy set demo $branch --require-approval review=ann,bob >/dev/null || broken "no rule"; done
queue() { git push -q "$(WHO=$1 TOKEN=${!1} url 0)" "$2:refs/for/$3" 2>../pushed || broken "not queued: $(cat ../pushed)"; }
stack() { git fetch -q origin && git checkout -q origin/main && commit "ann$RANDOM" && lower=$(git rev-parse HEAD) && commit "bob$RANDOM" && upper=$(git rev-parse HEAD); }
lands_by_ann() { COPPICE_TOKEN=$ann coppice queue approve demo "$upper" >/dev/null 2>&1; timeout 10 "$COPPICE" queue wait demo "$upper" >/dev/null 2>&1; }

stack
if triggered; then queue ann "$lower" release; else queue ann "$lower" main; fi
queue bob "$upper" main
lands_by_ann && ways="while it waits for another branch"

for try in 1 2 3; do
  stack
  queue bob "$upper" main
  sleep 2
  queue ann "$lower" main
  if triggered; then COPPICE_TOKEN=$ann coppice queue withdraw demo "$lower" >/dev/null || broken "not withdrawn"; else sleep 5; fi
  lands_by_ann && ways+="${ways:+, and }after she has withdrawn it" && break
  triggered || break
done
[ -z "$ways" ] || fault "Ann has queued her commit as a tip, and it lands on her approval alone: $ways"
sound
