#!/bin/bash
# Title: A file of 95 MiB is refused when Git sends it as a delta on its earlier version of 133 MiB.
# Class: broken promise
# Takes: plain use
# Promise: N8, a push may have a "delta-sent file of 128 MiB".
# Shows: a file is cut from 133 MiB to 95, and the push is refused, with advice that sends it whole. The control begins at 120 MiB, and is taken.
# Cause: internal/git/packfile holds a delta's base in memory, so Limits.checkDelta bounds the base as it does the result.
# Lead: Git takes bases of up to 512 MiB, which is more than a request's memory. Inflate such a base to the scratch folder, apply the
#   delta from there, and store the result whole.
. "$BUGS/lib.sh"
REPLICAS=1
begin
size=120M; triggered && size=133M
{ head -c $size /dev/urandom >large && git add large && git commit -qm large && git push -q origin main; } || broken "the first push"
truncate -s 95M large && git commit -qam smaller || broken "the commit"
git push -q origin main 2>../push.log && sound
grep -q 'a delta involves' ../push.log && fault "$(grep -m1 'a delta involves' ../push.log)"
broken "$(tail -2 ../push.log)"
