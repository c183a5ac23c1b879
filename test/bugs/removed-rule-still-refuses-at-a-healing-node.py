#!/usr/bin/env python3
"""A node whose partition has just healed refuses a push by a rule whose removal was acknowledged seconds before, and tells its author to rewrite the commit (D190).
CONTROL=1 leaves out the partition."""
import os, sys, threading
sys.path.insert(0, os.environ["BUGS"])
from lib_refs import *
os.environ["GOMAXPROCS"] = "2"
C = Cluster(6); root = C.begin(); hits = []
rest = [n for n in range(6) if n not in C.groups()["catalog"][1]]; v = rest[0]; at = rest[1]
for round in range(3):
    assert api(at, "repos/demo/rules/no", "PUT", {"name": "no", "deny_paths": ["file"]})[0] == 200
    time.sleep(1); new, pack = commit(root); assert 'rule "' in push(v, "refs/heads/x", ZERO, new, pack)[1]
    if TRIGGERED: C.isolate(v)
    within(20, lambda: api(at, "repos/demo/rules/no", "DELETE")[0] == 200) or broken("the rule stayed")
    began, seen, end_at = time.time(), {}, time.time() + 9
    def pusher():
        while time.time() < end_at:
            new, pack = commit(root); t = time.time() - began; r, words = push(v, f"refs/heads/b{new}", ZERO, new, pack, timeout=10)
            seen.setdefault((r, words[:12]), []).append(f"{t:.1f}")
            if 'rule "' in words: hits.append((t, words))
            time.sleep(.1)
    threads = [threading.Thread(target=pusher) for _ in range(4)]; [t.start() for t in threads]
    time.sleep(6); C.heal(); [t.join() for t in threads]; say({k: (len(x), x[0], x[-1]) for k, x in seen.items()})
    if hits: fault(f"{len(hits)} pushes, the last {hits[-1][0]:.1f} s after the removal, were told: {hits[-1][1]}")
    within(30, lambda: C.healthy(at))
sound()
