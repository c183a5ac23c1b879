#!/usr/bin/env python3
# Title: With two nodes of six down in different zones, one short id in four fails, though every group has a leader and pushes go on.
# Class: broken promise
# Takes: a rare fault
# Promise: D128, "ordinary requests succeed on a ready node while every group has a leader".
# Shows: Some of 30 short ids get 503. The control stops one node.
# Cause: The index has its own placement, so a quarter of its partitions lose two owners of three. Nothing else can show that a short id is unique.
import os, sys
sys.path.insert(0, os.environ["BUGS"])
from lib_refs import *

cluster = Cluster(6)
root = cluster.begin()
groups = [members for _, members in cluster.groups().values()]
pairs = [(a, b) for a in range(6) for b in range(a) if a % 3 != b % 3 and not any(a in members and b in members for members in groups)]
pairs or broken("every pair shares a group")
cluster.crash(*pairs[0][:2 if TRIGGERED else 1])
at = min(cluster.running)
time.sleep(4)
for i in range(30):
    tip, pack = commit(root)
    push(at, f"refs/heads/b{i}", ZERO, tip, pack)[0] == "ok" or broken("a push failed")
    status, body = request(at, "GET", f"/api/v3/repos/coppice/demo/commits/{tip[:9]}", timeout=40)
    status == 200 or fault(f"after {i} short ids that were found: {status} {body}")
sound()
