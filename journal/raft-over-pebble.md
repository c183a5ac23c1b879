# Raft over Pebble: not built

**Problem.** One pair of runs on 24 machines had 1.5 times the p99 at 3 million branches as at 100,000. The suspect was Go's collector, marking etcd's index of keys.
If that held, or if etcd's server blocked [a push in one round](one-round.md), records were to move to etcd's Raft library and Pebble.

**Decision.** etcd stays. It did not block the push, and at the target's size the collector does not set the tail.

## Marking is etcd's index

One node of four cores on a crowded machine, with three forced collections at each size. On 24 machines a node holds an eighth of the branches.

| Branches on the node | Stands for | Live heap | CPU for one mark | Live objects, and the index's share |
|---|---|---|---|---|
| 12,500 | 100,000 on 24 machines | 181 MB | 0.09 to 0.12 s | |
| 375,000 | 3 million on 24 | 349 MB | 0.58 to 0.67 s | 2.2 million, 83% |
| 3 million | 3 million on 3 | 1,141 MB | 8.5 to 10 s | 12.6 million, 96% |

## It does not set the tail at the target's size

`scripts/bench collector`, as of `b605db86`, ran three clusters side by side, each of three nodes of four threads, at an eighth of the target's load for 15 s. The third collects just before the
load, and then not below 6 GiB. Six runs on 32 cores; the first, third and fifth lack the [smaller changes](one-round.md#smaller-changes).

| Branches on each node | Push p99, ms | CPU for a push and its fetches, ms |
|---|---|---|
| 12,500 | 105, 40, 26, 21, 24, 26 | 13.0, 11.7, 12.3, 12.2, 12.3, 12.2 |
| 375,000 | 105, 52, 26, 27, 31, 22 | 13.6, 12.5, 13.0, 12.7, 12.8, 12.7 |
| 375,000, with the collector held off | 245, 85, 59, 30, 36, 20 | 12.5, 12.3, 12.8, 12.4, 12.7, 12.4 |

The larger size has 0.84 to 1.32 times the p99, with a median of 1.13, and costs 4 to 7% more CPU. About half of that CPU is the collector's. To hold the collector off did not
shorten the tail. That control is flawed, though: its nodes touch fresh memory all the time, which has a tail of its own.

So a new engine would gain about a twentieth of the CPU and an eighth of the tail, for 3,000 to 4,000 lines beneath everything, a migration, and all the fault runs again.
On 24 real machines, the target overloads with only 100,000 branches. Packets and waits in series come first.

## What would change it

- These nodes had cores to spare. A mark takes one of four for half a second, which hurts more on a full machine. That was not measured.
- **Three million branches on three nodes is past what etcd suits.** There a mark lasted 3 to 5 s. In one run, just after the branches were made, that node missed 479 requests
  at 200 pushes a second, where the smaller sizes missed none. The guide says a million a node. Before a new engine, try an index that holds no pointers. [That was done.](key-index.md)
