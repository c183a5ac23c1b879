#!/bin/bash
# Title: Once a cluster has ever been resumed, no deleted repository is purged while any of a group's voters is stopped.
# Class: broken promise (space that does not come back)
# Takes: an ordinary fault: one sound `resume`, whose missing node has long been back, and then any node that is down
# Promise: docs/operators.md holds purges only until "the missing machine" answers; B16, the cluster does not wait for what it can do without.
# Shows: n0 and n1 are resumed, n2 returns, and all is healthy. Then n0, which took part in the resume, is stopped. The advice names it, and a deleted repository stays
#   for as long as it is down. The control has the same power cut with no resume. Release 0.5 gives no such advice until a node counts as dead, and purges.
# Cause: cluster/catalog/forks.go, adviseOnHolds, names every silent node if any group has a jump in its log. etcdgroup/doubts.go likewise needs every voter's answer
#   for as long as the log has a jump, even one that has answered since.
# Lead: store in the catalog which jump every node has answered for, and have both go by that.
FLAGS="--grace 5s"
. "$BUGS/lib.sh"
begin
crash 0 1 2
start 0 1
if triggered; then
  all_stuck() { [ "$(coppice status --json | jq '[.groups[] | select(.health == "stuck")] | length')" = 2 ]; }
  within 60 all_stuck && within 30 coppice resume && within 60 ready 0 && within 60 ready 1 || broken "the resume"
fi
start 2
within 120 healthy || broken "not healthy"
export COPPICE_URL=http://$(host 1):7400
is_purged() { local listed; listed=$(coppice repo hidden) && [[ $listed != *"$1"* ]]; }
purges() { within 30 coppice repo create "$1" && within 30 coppice repo delete "$1" --yes || broken "$1 was not deleted"; within 60 is_purged "$1"; }
purges first || broken "nothing is purged with every node up"
stop 0
purges second || held="a deleted repository is still there after twelve grace periods"
alarm=$(coppice status --json | jq -r '.advice[]?' | grep 'n0 may have pushes')
[ -z "$held$alarm" ] || fault "n0 took part in the resume, and all have answered since. ${held:+While it is stopped, $held. }${alarm:+The advice is: $alarm}"
sound
