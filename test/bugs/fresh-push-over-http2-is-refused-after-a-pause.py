#!/usr/bin/env python3
# Behind HAProxy with HTTP/2 to the nodes. n2 is paused for 5 s, while a user pushes to her branch through n0. AFTER it has woken she pushes her next commit,
# a plain fast-forward, through n2. It is refused: "it was moved and put back while this request waited". It neither waited, nor was anything put back.
# Cause: gateway/waited.go dates every HTTP/2 request of the next 2 s from before the pause, and push/late.go now refuses any move of a ref that changed since.
# Lead: refuse a move only if the ref was really put back (a FormerLine pin within the wait); a tip that only grew cannot recur. CONTROL=1 uses HTTP/1.1.
import os, sys
os.environ.update(TLS="1", H2="no" if os.environ.get("CONTROL") else "1")
sys.path.insert(0, os.environ["BUGS"])
from lib_refs import *
c = Cluster(3); root = c.begin(); results = []
for k in range(3):
    ref = f"refs/heads/b{k}"; ls_refs(2, ref); c.freeze(2); time.sleep(3)
    first, pack = commit(root); push(0, ref, ZERO, first, pack)[0] == "ok" or broken("no first push")
    time.sleep(2); c.thaw(2); time.sleep(.3); ls_refs(2, ref)
    results.append(push(2, ref, first, *commit(first))); say(results[-1]); time.sleep(5)
fault("a fresh fast-forward is refused") if any("put back" in r[1] for r in results) else sound()
