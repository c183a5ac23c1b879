#!/bin/bash
# Title: An author approves her own commit beneath another's change, though she has queued it for another branch, if that was before the repository's first rule of approval, or ended under 0.5.
# Class: security
# Takes: plain use. COPPICE_RELEASE names the program of release 0.5.
# Promise: docs/checks.md, "Whoever first queued a commit, or queued it as a tip, for any branch with checks, cannot approve it in any change".
# Shows: (1) Ann's change waits for release, which requires tests. Main then gets a rule of approval. (2) Under 0.5 and that rule, she queues for release and withdraws; the node is upgraded.
#   Either way Bob builds on her commit for main, and it lands with no approval but hers. In the control the rule and the upgrade come first.
# Cause: repo/checks/queuers.go. keepsQueuers writes no note until some rule excludes pushers, and catchUp traces only changes that wait untraced. Nothing fills the notes in later.
# Lead: keep the notes wherever a branch has checks, or have a round add those of its waiting changes; or have Trace also read the pasts of the repository's other checked branches.
REPLICAS=1
. "$BUGS/lib.sh"
triggered && PROGRAM=${COPPICE_RELEASE:?}
begin
queue() { git push -q "$(WHO=$1 TOKEN=${!1} url 0 $repo)" "$2:refs/for/$3" 2>../pushed || broken "not queued: $(cat ../pushed)"; }
stack() { git checkout -q main^0 && commit "ann$RANDOM" && lower=$(git rev-parse HEAD) && commit "bob$RANDOM" && upper=$(git rev-parse HEAD); }
lands_by_ann() { COPPICE_TOKEN=$ann coppice queue approve $repo "$upper" >/dev/null 2>&1; timeout 15 "$COPPICE" queue wait $repo "$upper" >/dev/null 2>&1; }
rule() { "${PROGRAM:-$COPPICE}" policy set $repo "$@" >/dev/null || broken "no rule"; }
repo=demo
coppice repo create late >/dev/null && git push -q origin main:refs/heads/release && git push -q "$(url 0 late)" main main:refs/heads/release || broken set-up
ann=$(token --repo demo --repo late --write --name ann) bob=$(token --repo demo --repo late --write --name bob)
rule main --require-approval review=ann,bob; rule release --require-approval review=ann,bob
stack && queue ann "$lower" release
COPPICE_TOKEN=$ann coppice queue withdraw demo --branch release "$lower" >/dev/null || broken "not withdrawn"
stop 0; PROGRAM=; start 0; within 60 healthy || broken "the upgrade"; sleep 3
queue bob "$upper" main
lands_by_ann && ways="after an upgrade"

repo=late
rule release --require-check tests
triggered || rule main --require-approval review=ann,bob
stack && queue ann "$lower" release
rule main --require-approval review=ann,bob; sleep 5
queue bob "$upper" main
lands_by_ann && ways+="${ways:+, and }after a new rule"
[ -z "$ways" ] || fault "Ann has queued her commit as a tip, and it lands on her approval alone: $ways"
sound
