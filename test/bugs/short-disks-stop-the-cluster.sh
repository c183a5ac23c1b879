#!/bin/bash
# Title: With under 20 MiB free on most disks, the cluster serves neither reads nor the deletions that would make room.
# Class: another broken promise.
# Takes: another program that fills the disks.
# Promise: N51. Each node steps out of its groups as that says, and none is left to serve.
# Shows: every disk is left 2 MiB. In the control each is left 30.
# Cause: etcd allocates 16 MiB for the next file of its log, so a member with no room for that stops (etcdgroup/room.go).
. "$BUGS/lib.sh"
for i in 0 1 2; do small_disk $i 400m; done
begin
git push -q origin HEAD:refs/heads/topic || broken "set-up"
if triggered; then left=2; else left=30; fi
for i in 0 1 2; do
  fallocate -l $(($(df --output=avail -B1 "$work/n$i" | tail -1) - (left << 20))) "$work/n$i/filler" || broken "cannot fill a disk"
done
sleep 15
within 30 git ls-remote origin || fault "no ref can be read"
within 30 git push origin :topic || fault "no ref can be deleted"
sound
