#!/usr/bin/env python3
# Title: After trunk's shard has paused for three seconds under 120 gateways, it takes many more to catch up, and a few requests that began afterwards fail.
# Class: broken promise
# Takes: load at the limit (126 nodes; the links of trunk's three members have a fifth to spare). It needs tc's htb, 3 GB and five idle cores, and takes a minute.
# Promise: D128, "Ordinary requests succeed on a ready node while every group has a leader".
# Cause: The calls, probes and pings of the pause overfill the members' links. See journal/bugs/many-gateways-swamp-trunk.md.
import base64, collections, multiprocessing, os, random, re, statistics, sys, threading
sys.path.insert(0, os.environ["BUGS"])
from lib_refs import *

GATEWAYS, USERS, RATE, ROOM, MEMBERS = range(6, 126), 1200, 300, 1.2, (3, 4, 5)
MEASURED, NARROWED, PAUSED, THAWED, ENDS = 7, 12, 18, 21, 42  # seconds into the load
cluster = Cluster(6)
for i in range(6):  # In memory, so that a busy disk does not count.
    os.makedirs(f"n{i}")
    run("mount", "-t", "tmpfs", "-o", "size=2g", "none", f"n{i}")
cluster.roles = {**dict.fromkeys(MEMBERS, "refs"), **dict.fromkeys(GATEWAYS, "gateway")}
cluster.begin()
os.environ["GOMAXPROCS"] = "2"
for first in range(0, len(GATEWAYS), 20):
    cluster.start(*GATEWAYS[first:first + 20])
    time.sleep(1)
if not within(90, lambda: all(map(cluster.ready, GATEWAYS))) or not within(30, cluster.settled):
    broken("the gateways did not start")
for repo in (f"r{k}" for k in range(20)):  # Find one whose trunk is on MEMBERS.
    root, pack = commit(None)
    if coppice("repo", "create", repo).returncode or push(0, "refs/heads/main", ZERO, root, pack, repo=repo)[0] != "ok":
        broken("set-up")
    cluster.freeze(*MEMBERS)
    status, _ = api(0, f"repos/{repo}/refs/heads/main", timeout=0.3)
    cluster.thaw(*MEMBERS)
    time.sleep(1)
    if status != 200:
        break
coppice("policy", "config", repo, "--unlist", "agents/")


def user(k, rows):
    """Asks for a push's advertisement at random times, one at a time. One user in ten owns a branch."""
    node, auth = GATEWAYS[k % len(GATEWAYS)], {"Authorization": "Basic " + base64.b64encode(f"u{k}:{TOKEN}".encode()).decode()}
    time.sleep(random.random() * 3)
    if k // len(GATEWAYS) == 0:
        new, pack = commit(root)
        request(node, "POST", f"/{repo}.git/git-receive-pack", packet(f"{ZERO} {new} refs/heads/agents/u{k}\0 report-status\n") + b"0000" + pack,
                {"Content-Type": "application/x-git-receive-pack-request", **auth})
    while (began := time.time()) < start + ENDS:
        status, words = request(node, "GET", f"/{repo}.git/info/refs?service=git-receive-pack", headers=auth, timeout=20)
        outcome = "failed" if status != 200 or b"ERR " in words else "ffff" if b"f" * 40 + b" refs/heads/" in words else "ok"
        rows.append((began - start, time.time() - began, outcome))
        time.sleep(max(0, min(began + random.expovariate(RATE / USERS), start + ENDS) - time.time()))


def crowd(part):
    rows = []
    threads = [threading.Thread(target=user, args=(k, rows)) for k in range(part, USERS, 4)]
    for step in "start", "join":
        for thread in threads:
            getattr(thread, step)()
    results.put(rows)


def at(second): time.sleep(max(0, start + second - time.time()))
def counted(chain, unit): return list(map(int, re.findall(unit + r" (\d+)", run("nft", "list", "chain", "inet", "cuts", chain).stdout)))


def calls_a_second(since, until):
    at(since)
    before = sum(counted("calls", "packets"))
    at(until)
    return (sum(counted("calls", "packets")) - before) // (until - since)


start, results = time.time(), multiprocessing.get_context("fork").Queue()
for part in range(4):
    multiprocessing.get_context("fork").Process(target=crowd, args=(part,)).start()

# One machine cannot make the load that fills a member's cores. So each member's replies get a link of ROOM times what the busiest needs.
at(MEASURED)
nft("add chain inet cuts replies { type filter hook output priority 2; }", "add chain inet cuts calls { type filter hook input priority 2; }",
    *(f"add rule inet cuts replies ip saddr {host(i)} tcp sport 7700 meta priority set 1:{i} counter" for i in MEMBERS),
    *(f"add rule inet cuts calls ip daddr {host(i)} tcp dport 7700 tcp flags & psh == psh counter" for i in MEMBERS))
at(NARROWED)
rate = int(ROOM * max(counted("replies", "bytes")) / (NARROWED - MEASURED))
for command in ["qdisc add dev lo root handle 1: htb", *(f"class add dev lo parent 1: classid 1:{i} htb rate {rate}bps quantum 1500" for i in MEMBERS),
                *(f"qdisc add dev lo parent 1:{i} bfifo limit {rate * 3 // 2}" for i in MEMBERS)]:
    if (done := run("tc", *command.split())).returncode:
        broken(f"tc {command}: {done.stdout}")
usual = calls_a_second(NARROWED, PAUSED)
if TRIGGERED:
    cluster.freeze(*MEMBERS)
    at(THAWED)
    cluster.thaw(*MEMBERS)
later = calls_a_second(THAWED + 10, ENDS)
rows = [row for _ in range(4) for row in results.get(timeout=60)]


def judge(since, until):
    part = [row for row in rows if since <= row[0] < until]
    return statistics.median(took for _, took, _ in part), len(part) // (until - since), collections.Counter(outcome for _, _, outcome in part)


for second in range(NARROWED, ENDS, 3):
    say("from %d s: the median took %.2f s, of %d a second: %s" % (second, *judge(second, second + 3)))
if judge(NARROWED, PAUSED - 2)[0] > 0.5:
    broken("the cluster is slow before the pause")
median, served, _ = judge(THAWED + 10, ENDS)
outcomes = judge(THAWED + 1, ENDS)[2]
words = (f"10 to 21 s after the pause, the median took {median:.2f} s, and {served} of {RATE} a second were served; the members got {later} packets a second, "
         f"and {usual} before. Of those that began a second or more after it, {outcomes['ffff']} showed a ref at ffff...f, and {outcomes['failed']} failed")
(fault if median > 2 or outcomes["ffff"] or outcomes["failed"] else sound)(words)
