# Slow machines: one judgement of a peer's health

## Problem

A dead machine cost half a second, but a slow one could stop the cluster. With one machine's disk cut to 100 operations a second, a third to a
half of the pushes through the other eight were refused. Each part of Coppice had its own idea of a bad peer: pings for silence, a list of pack nodes to shun,
a rest for relays, a leader that timed itself, and hedges after a fixed 50 or 150 ms. None of them saw a disk, and none compared one peer with another.

[The performance page](performance-runs.md#a-slow-machine) has the method and the final figures. The runs below are of the same ten cases, once each.

## Choices

**Outlier detection on the calls that are made anyway.** Each reply says how long its handler ran, so the rest of the round trip is the peer's and
the network's. A peer is compared with the median peer, so no threshold depends on how far apart the machines are. A node that is itself slow finds all alike.

**The disk is probed,** with one synced block ten times a second. Real writes stop coming once a node is avoided, and it would then look well.

**Followers replace a slow leader.** A hand-over goes through the leader's Raft loop, which waits for its disk. [Earlier](failover.md#halving-the-wait) we thought
that followers could not depose a leader, since each late heartbeat made them loyal again. They can if they drop its messages while they stand.
In the logs, followers stood 0.3 to 0.9 s after the fault began.

**Slow is not down.** Repair, deletion and hinted handoff still use a slow node, or a group of three could not heal.

**Hedges** leave at one and a half times a running estimate of their call's p95.

## What failed

| Form | What happened | Change |
|---|---|---|
| Lag is the round trip and the disk (`1c930f2`) | 5% loss went almost unseen, and p99 stayed at 230 ms. Most losses are mended in one round trip, so the mean hardly moves | Each end asks TCP for its share of packets sent again. The p99 was then 75 to 80 ms |
| Late in 3 rounds of 16 (`1c930f2`) | No false alarm on nine roomy machines. On 24 small, full ones, every node found about 11 of its 23 peers slow, since all pause to collect garbage. Avoiding those branch owners added calls, which added pauses: p50 153 ms and p99 617, against 38 and 156 in a smaller repository with the judgement off | Late in 6 rounds of 8, and only the worst few outliers count. A slow branch owner's branches go to another member, and not back to the gateway |
| Only the one worst outlier counts (`0fcb753`) | With two slow members of five, followers named different ones and could not agree to replace the leader. One push waited 13.5 s | Two may count |
| A starved CPU shows in round trips (`5aecf62`) | Beside 64 busy loops a node answered pings in about 8 ms, and kept the lead through the whole fault, at a p99 of 245 ms | A node reports how many threads its machine has waiting for each core. It then lost the lead in 0.4 s, and p99 was 83 to 98 ms |

A few pushes seemed to wait 2 s through a healthy node under loss, and we looked for a timeout of ours. It was the generator's: it had waited that long
to connect to the lossy node, and then gone on to the next. Those pushes now count against the node that was tried first.

One killed leader cost 965 ms, where the others cost under 400 ms. We guessed at a split vote, and members now stand a second time after one. The guess was not confirmed.

## Leaders on full machines

A shard's leader on a machine over 70% busy hands over to a member whose machine is 25 points emptier. It looks every 15 s, and half as often after each
move. All members measure over the same two seconds, so members that share a machine never trade the lead. One such move was seen in these runs. Its gain was not measured.

## Left

- A whole slow zone is not worked around: only two peers, or a tenth of them, may be slow at once.
- A slow leader of three stays while either follower is on probation. That happened once, for 58 s, after a follower had been late on a crowded host.
  The followers could instead compare the leader's present lag with each other's.
- A slow machine's own clients still wait for it, since it stays ready.
- A node that is slow only under load is given its work back after 4 s, then 16, then every 32, and each time costs a few slow rounds.
- Three judgements remain apart, since they are not about a peer's speed: a pack node that is full, a landing queue that answers calls but
  lands nothing, and a shard that is down.
- A link that is delayed by hundreds of milliseconds gives few replies, so six rounds take longer. `faultcheck run --nodes 5 --replicas 5 --seed 24 --faults slow-network
  --duration 1m` had no violation and no unanswered push, but waits of up to 3.8 s, on a very busy machine. The leader that timed itself had 1.9 to 2.2 s, on another day.
