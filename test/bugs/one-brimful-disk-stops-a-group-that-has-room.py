#!/usr/bin/env python3
# All three disks are filled to 3 MiB. One member steps out (and has 35 MiB), and two go on. CI posts large statuses, until ONE of the two has no byte left.
# The cluster is then down, for reads and deletions too, though a majority has room (8 and 35 MiB), until an operator frees space. Nothing is lost.
# Cause, by the log: the member that stepped out "waits to hear from" the full one, which shows as "inspecting" while it waits for room (etcdgroup/room.go).
# In one run of four, two disks reached zero, so read the Avail figures.
# Lead: refuse writes that free nothing while a needed member lives on its last room. CONTROL=1 posts no statuses.
import collections, os, sys, threading, random
sys.path.insert(0, os.environ["BUGS"])
from lib_refs import *
for i in range(3): sh(f"mkdir n{i}; mount -t tmpfs -o size=400m none n{i}")
c = Cluster(3); root = c.begin(); seen = collections.Counter(); go = True; last = {}
refs = [f"refs/heads/b{k}" for k in range(30)]; tips = {}
for r in refs: tips[r], p = commit(root); push(0, r, ZERO, tips[r], p)
def report(k):
    n = 0
    while go:
        n += 1; body = json.dumps({"state": "pending", "context": f"ci/{k}", "description": f"{n} " + ">" * 990, "target_url": "https://ci.example.com/?" + "&" * 2000})
        s, w = request(random.randrange(3), "POST", f"/api/v3/repos/coppice/demo/statuses/{root}", body, {"Content-Type": "application/json"}, timeout=4); seen[s if s == 201 else (s, w[:70])] += 1
        if s == 201: last[f"ci/{k}"] = n
        time.sleep(.05 if s == 201 else .5)
for i in range(3): run("bash", "-c", f"cat /dev/zero >> n{i}/ballast; truncate -s -3M n{i}/ballast")
time.sleep(3); ts = [threading.Thread(target=report, args=(k,)) for k in range(3 * TRIGGERED)]; [t.start() for t in ts]
def look(w): r = refs.pop(); say(w, dict(seen), {i: p.poll() for i, p in c.running.items()}, "read", ls_refs(0, r, timeout=4)[1][:60], "delete", push(0, r, tips[r], ZERO, timeout=4), run("df", "--output=avail", "n0", "n1", "n2").stdout.split()); seen.clear()
for _ in range(3): time.sleep(8); look("full")
r = refs.pop(); result = push(0, r, tips[r], ZERO); sound() if result[0] == "ok" else fault(f"no ref can be read or deleted: {result}")
