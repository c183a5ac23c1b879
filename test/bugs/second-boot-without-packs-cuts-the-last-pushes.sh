#!/bin/bash
# Title: After a power cut, a start with `packs` not mounted still cuts the last acknowledged pushes, if an earlier such start has left a store under the mount point.
# Class: loss
# Takes: an operator's slip, twice
# Promise: B15; D5, "Nothing is lost"; B4; CHANGELOG, "A start with the folder `packs` missing ... no longer drops the last pushes before a power cut".
# Shows: Every disk is intact and mounted again, the cluster is healthy, and main has gone backward. The control empties the mount point after each such start.
# Cause: node/rebuild.go, noteWiped, goes only by whether `packs` is empty. The first start makes a store under the mount point, and the mark `wiped` goes once the real disk is
#   back. The next takes that leftover for the node's own complete store, so sideloads.Load says "never kept", and etcdgroup/gaps.go, findGaps, cuts at once, asking no one.
# Lead: Give each store an id, and keep the id of the last one used beside `groups`. Another id counts as wiped.
. "$BUGS/lib.sh"
all=$(seq 0 $((${REPLICAS:-3} - 1)))
mount_packs() { for i in $all; do mkdir -p "$work/disk$i" "$work/n$i/packs" && mount --bind "$work/disk$i" "$work/n$i/packs" || broken mount; done; }
unmount_packs() { for i in $all; do umount "$work/n$i/packs" || broken umount; done; }
mount_packs
begin
for boot in $(seq 8); do
  for _ in 1 2 3; do commit f && within 90 git push -q origin main || broken "a push failed"; done
  crash $all
  unmount_packs
  start $all; sleep 5; crash $all 2>/dev/null
  triggered || rm -rf "$work"/n?/packs/*
  mount_packs
  start $all
  within 90 healthy || broken "$(coppice status)"
  shown=$(git ls-remote origin refs/heads/main 2>/dev/null) || broken "no listing"
  [ "${shown:0:40}" = "$(git rev-parse HEAD)" ] ||
    fault "boot $boot: main has lost $(git rev-list --count "${shown:0:40}..HEAD") acknowledged push(es), and $(cat ../n*.log | grep -c 'dropped the unconfirmed end') members cut their logs"
  within 60 coppice fsck demo || fault "boot $boot: main has its tip, but not all of its history"
done
sound
