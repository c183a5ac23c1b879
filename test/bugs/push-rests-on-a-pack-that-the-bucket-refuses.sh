#!/bin/bash
# Title: If rot in the bucket hits an object's metadata, `fsck` marks nothing, `status` says healthy, and pushes onto that pack are acknowledged.
# Class: broken promise
# Takes: a rare fault
# Promise: D20, "A push that would rest on a lost pack is refused"; B2; D12.
# Shows: MinIO answers 500 for that object for good. In the control the rot is in its data, and the push is refused.
# Cause: fsck/copies.go, readBack, takes ErrWithheld for a loss only in a mend. design/pack-storage.md admits it, but `status` gives no sign that a mend is due.
. "$BUGS/lib.sh"; . "$BUGS/lib_packs.sh"
start_bucket
REPLICAS=1 FLAGS="--grace 3s --bucket $bucket"
begin
commit_noise data 6000 && git push -q origin main 2>/dev/null || broken "set-up"
objects() { find "$work/s3/packs" -name 'part.*' -size +4M | grep .; }
has_moved() { objects && ! find "$work/n0/packs/files" -type f | grep .; }
within 90 has_moved && sleep 12 || broken "the pack did not move to the bucket"
commit warm && git push -q origin main 2>/dev/null || broken "a push" # The node now has the blocks that a push reads in its cache.
for object in $(objects); do
  at=3000000; triggered && at=50 object=$(dirname "$object")/../xl.meta
  printf rot | dd of="$object" bs=1 seek=$at conv=notrunc status=none
done
coppice fsck demo >"$work/out" 2>&1 && broken "fsck passes"
git clone -q "$(url 0)" "$work/again" 2>/dev/null && broken "a clone works"
coppice status|head -1; commit more && git push -q origin main || sound "the push was refused"
fault "after fsck failed, a push onto the rotten pack was acknowledged. $(coppice status | head -1) $(grep -m1 failure "$work/out")"
