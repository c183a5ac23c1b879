#!/bin/bash
# Title: With five replicas, two nodes whose disks are full cannot be removed: each member's move waits for the other to serve.
# Class: crash or hang
# Takes: an ordinary fault
# Promise: D103, "A removed node drains, and exits when nothing needs it"; D2, "With five replicas any two nodes may go"; N55.
# Shows: Both are removed, with a spare in each one's zone. The groups have leaders, and stay at three serving voters of five. In the control only one disk is full.
# Cause: catalog/controller.go, mayBegin, asks etcdgroup's Reports.ServesWithout, which excuses only the one member that is to move, and not another that is unfit too.
. "$BUGS/lib.sh"
REPLICAS=5 FLAGS="--replace-after 15s"
small_disk 0 400m; small_disk 1 400m
begin
export COPPICE_URL=http://$(host 2):7400
start 5 6
within 60 ready 5 && within 60 ready 6 && within 60 healthy || broken "the spares did not join"
full=0; triggered && full="0 1"
for i in $full; do
  fallocate -l $(($(df -B1 --output=avail "$work/n$i" | tail -1) - (10 << 20))) "$work/n$i/other" || broken "cannot fill the disk"
  stepped_out() { coppice status | grep "n$i.*the disk is full"; }
  within 30 stepped_out || broken "n$i did not step out of its groups: $(coppice status)"
done
for i in 0 1; do coppice node remove n$i || broken "the removal was refused"; done
replaced() { coppice status --json | jq -e 'all(.groups[]; .health == "healthy" and all(.members[]; .node != "n0" and .node != "n1"))'; }
within 75 replaced || { coppice status; fault "75 s after their removal, n0 and n1 still hold places in groups that they cannot serve"; }
gone() { ! kill -0 "${pid[0]}" && ! kill -0 "${pid[1]}"; }
within 75 gone || { coppice status; fault "the members moved, but a removed node does not exit"; }
sound
