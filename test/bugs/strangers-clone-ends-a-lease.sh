#!/bin/bash
# Title: A slow clone of an untouched branch fails, because someone else was cloning the deleted branch that it is built on.
# Class: broken promise
# Takes: plain use
# Promise: D136, "A fetch may take 24 grace periods, unless one of its refs is deleted or forced."
# Shows: upper is built on lower's first commit. Each is being cloned slowly when lower is deleted. The clone of upper alone fails with "pack no
#   longer exists". In the control no one clones lower, which is deleted all the same.
# Cause: repo/refdb/lease.go, isDropped and furthestReach, go by the furthest reader of a line. One who reaches into what is hidden voids every
#   reader's lease on that line.
. "$BUGS/lib.sh"; . "$BUGS/lib_packs.sh"
FLAGS="--grace 5s" REPLICAS=1
begin
git checkout -qb lower && for i in $(seq 60); do noise "f$i" 1024; done && git -c core.compression=0 add . && git commit -qm lower
git checkout -qb upper && commit upper && git checkout -q lower && commit more
slow_link 0 1400
push origin lower && push origin upper || broken "the pushes failed"
if triggered; then git clone -q --bare --single-branch -b lower "$(slow_url 0)" ../other 2>/dev/null & fi
sleep 2
push origin :lower || broken "the deletion failed"
began=$SECONDS
git clone -q --bare --single-branch -b upper "$(slow_url 0)" ../slow 2>../slow.err
status=$? took=$((SECONDS - began))
((took < 100)) || broken "the clone took $took s, which is too near 24 grace periods"
((status == 0)) || fault "a clone of a branch that no one touched failed after $took s, of the 120 s that it may take: $(head -2 ../slow.err)"
sound "the clone took $took s"
