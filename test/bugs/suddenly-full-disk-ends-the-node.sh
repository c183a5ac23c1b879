#!/bin/bash
# Title: If another program fills the disk at once while pushes go on, the node's process ends, and so does not come back when there is room.
# Class: crash
# Takes: an ordinary fault
# Promise: D117, "A full node serves reads and deletions, and comes back by itself when there is room".
# Shows: etcd logs "failed to commit tx", or the Pebble of the packs "fatal commit error", and the process ends. The release does so too. Nothing is lost. The control leaves 30 MiB.
# Cause: a member steps out only once it has seen under 48 MiB free (etcdgroup/disk.go, checkRoom). keptLog.Save outlasts ENOSPC, but a commit of either database does not.
. "$BUGS/lib.sh"
small_disk 0 1500m
REPLICAS=1 begin
for k in 1 2 3; do
  git clone -q . "$work/w$k"
  (cd "$work/w$k" && while :; do commit f && git push -q "$(url 0)" $(seq -f "HEAD:refs/heads/b$k-$RANDOM-%g" 20); done) >/dev/null 2>&1 &
done
for _ in 1 2 3 4 5 6; do
  sleep 2
  fallocate -l $(($(df -B1 --output=avail "$work/n0" | tail -1) - (30 << 20))) "$work/n0/fill"
  triggered && cat /dev/zero >>"$work/n0/fill" 2>/dev/null
  sleep 2 && rm "$work/n0/fill"
  kill -0 "${pid[0]}" 2>/dev/null || fault "the process ended: $(grep -iE "^panic|^coppice:|no space|fatal" "$work/n0.log" | tail -2)"
  within 60 healthy || broken "it did not heal"
done
sound
