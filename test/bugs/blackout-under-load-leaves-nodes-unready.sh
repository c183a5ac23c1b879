#!/bin/bash
# Title: After every node has crashed, none is ready for 30 s or more if clients keep the cores busy, though all serve.
# Class: broken promise
# Takes: a blackout under load, with the tests' tiny limits
# Promise: the fault checker's `recovery`: after a fault, with no operator, every node is ready. It allows 30 s.
# Shows: Five replicas on four cores take pushes for 100 s. All are killed, and started under two thirds of that load. The control has no load then.
# Cause: A node is ready once it has compared its disk with the census. The shard serves after 4 s, and the comparison then takes over 25.
#   It is thousands of tiny pages, and each waits for a core at every hop. See journal/fault-runs-for-0.6.md.
. "$BUGS/lib.sh"
NODES=5 REPLICAS=5
last=$(taskset -pc $$ | grep -o '[0-9]*$')
LAUNCH="setsid taskset -c $((last - 3))-$last"
export COPPICE_TINY_LIMITS=1
for i in 0 1 2 3 4; do small_disk $i 6g; done
begin
coppice repo create load >/dev/null || broken "no repository"
load() { coppice bench $(for i in 0 1 2 3 4; do url $i load; done) --files 200 --skew 1 --trunk 0 --warmup 0s --timeout 60s "$@" 2>&1; }
all_ready() { for i in 0 1 2 3 4; do ready $i || return; done; }
capacity=$(load --users 30000 --clients 128 --duration 100s | sed -n 's| pushes/s.*||p')
((capacity >= 100)) || broken "too slow to measure"

triggered && load --users 3000 --rate $((capacity * 2 / 3)) --duration 45s >/dev/null &
sleep 4
crash 0 1 2 3 4
began=$SECONDS
start 0 1 2 3 4
within 30 all_ready || fault "not every node was ready after 30 s"
sound "all were ready after $((SECONDS - began)) s"
