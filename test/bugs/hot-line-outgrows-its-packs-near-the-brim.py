#!/usr/bin/env python3
# Title: On nearly full disks, small pushes are taken while their line cannot be compacted, so it grows past its bound on packs.
# Class: broken promise (I7). Nothing fails, and the line is compacted once there is room.
# Takes: an ordinary fault
# Shows: Three disks have 95 MiB free, and one branch gets pushes of 120 KB. The control leaves them room.
# Cause: A compaction is a large write, which stops 32 MiB sooner than small ones. objectdb's Tidy only logs its failure.
import os, sys
sys.path.insert(0, os.environ["BUGS"])
from lib_refs import *

for i in range(3):
    run("sh", "-c", f"mkdir n{i} && mount -t tmpfs -o size=400m none n{i}").returncode and broken("no disk")
cluster = Cluster(3)
old, parent = ZERO, cluster.begin()
for i in range(3 if TRIGGERED else 0):
    disk = os.statvfs(f"n{i}")
    run("fallocate", "-l", str(disk.f_bavail * disk.f_bsize - (95 << 20)), f"n{i}/not-coppice")
time.sleep(3)
for _ in range(180):
    tip, pack = commit(parent, 120000)
    if push(0, "refs/heads/hot", old, tip, pack)[0] != "ok":
        break
    old = parent = tip
failures = sum(open(f"n{i}.log").read().count("too many packs") for i in range(3))
fault(f"{failures} pushes lengthened a line that had too many packs") if failures > 8 else sound()
