# Two other storage engines, and why etcd stays

**Problem.** A push writes to three stores: its pack to pack nodes, its record to etcd, and a row to the index. Each has its own
replication and its own fsync. We guessed that one Raft log, carrying the pack together with its swap, would be much faster and
would replace all three. We also asked whether PostgreSQL could take the place of code that we maintain.

Every figure here was measured in an earlier trial, against `644e086`, and has not been repeated. The trial's code was never committed.

## What was tried

Only the storage half of a push: a pack of 20 KiB, a compare-and-swap among a million records, and one index row. Three processes,
with fsync, shared 8 cores and one disk on a busy machine. A figure is the median of three runs of 4 to 8 s, so CPU and p50
deserve more trust than p99.

## Raft groups of our own

These were built on etcd-io/raft and Pebble. *One log* puts the pack in the Raft log. The *hybrid* logs only records, and keeps the pack
nodes. Both had fixed leaders, and no snapshots, reclaiming or feed of changes, which flatters them.

| | etcd and pack nodes | One log, 1 group | One log, 3 groups | Hybrid |
|---|---|---|---|---|
| At 2,000 pushes/s: CPU, ms a push | 2.26 | 1.60 | 1.81 | 1.88 |
| p50 and p99, ms | 5.5, 55 | 1.9, 7 | 2.4, 17 | 2.8, 13 |
| the same, with a round trip of 2.4 ms | 15, 62 | 8.3, 19 | 10, 20 | 11, 20 |
| the same, on loopback, with ten reads a push | 15, 265 | 2.3, 12 | 3.7, 15 | not run |
| Peak, pushes/s | 5,900 | 11,700 | 9,950 | 10,700 |
| Peak with `GOGC=400`, on a quieter machine | 9,700 | 11,400 | not run | not run |
| Memory of a node, MiB | 547, and 697 mapped | 208 | 202 | 259 |

The new engine won every row, but **our guess about why was wrong**. The hybrid gains nearly as much as the single log, so
putting packs in the log buys little. At the peak, 31% of the old engine's CPU went to Go's collector, walking etcd's index of keys.
Giving the collector more room closed most of that gap, with no new engine.

The rest is too little for its price. We estimate that a whole push would be 17% cheaper, and that 7,700 lines would replace 5,700.
Large packs would still need pack nodes and their fence. And we would exchange an engine that many others test for one that only we do.

## PostgreSQL 15

A primary had two synchronous standbys, and a push was one statement. It cost 1.2 to 1.4 ms of CPU. The peak was about 2,450 pushes/s
with the pack in the database, and 20,700 without it.

Its guarantees ruled it out, more than its speed.

- After nothing worse than a client's timeout, readers saw a commit that a later promotion lost. A deposed primary also served stale
  reads. Adding a write to each batch of reads cured both, for about 6% more CPU.
- Failover cannot be cured from the client's side. With Patroni it took 27 to 34 s, and 7 to 8 s at the fastest.
- By estimate it would add 3,000 to 4,500 lines, and remove none.

## Chosen

etcd stays. The wait of a push across a network is mostly [round trips](counting-trips.md), so those come first, with more room for the collector.
If a profile then shows that etcd itself sets the tail, build the hybrid, behind `refstore.Store`. PostgreSQL waits for a user who needs it.
