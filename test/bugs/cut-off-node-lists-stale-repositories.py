#!/usr/bin/env python3
# Title: As a cut ends, `GET /api/v1/repos` gives status 200 without an acknowledged repository.
# Class: wrong
# Takes: an ordinary fault
# Promise: B13, a cut "may cost time, but never a right answer".
# Cause: server/api/repos.go, listRepos, gives its old copy when the catalog does not answer. A client that does not know of the mark `unconfirmed` is misled.
from concurrent.futures import ThreadPoolExecutor
from lib_refs import *

cluster = Cluster(3)
cluster.begin()


def trial(repo, cut):
    within(30, lambda: api((cut + 1) % 3, "repos", "POST", {"name": repo})[0] in (200, 409)) or broken("no repository was made")
    until = time.time() + 60
    while (answer := api(cut, "repos"))[0] != 200:
        time.time() < until or broken(str(answer))
    return None if any(r["name"] == repo for r in answer[1]["repos"]) else f"{repo} is not listed; unconfirmed is {answer[1].get('unconfirmed')}"


for attempt in range(10 if TRIGGERED else 1):
    within(60, cluster.healthy) or broken("not healthy")
    cut = next(i for i in range(3) if i not in [leader for leader, _ in cluster.groups().values()])
    if TRIGGERED:
        cluster.isolate(cut)
    trials = ThreadPoolExecutor(8).map(lambda i: trial(f"new{attempt}-{i}", cut), range(8))
    time.sleep(7.5 + attempt % 5 * 0.2)
    cluster.heal()
    if wrong := [words for words in trials if words]:
        fault("; ".join(wrong))
sound()
