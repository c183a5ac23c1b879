# A shard for each machine

**Problem.** A cluster had a shard for every three nodes, so one node in three led. Since [a push is one call](one-round.md), the leader also builds it, and it answers the reads.

Nine nodes ran on one crowded machine, at 200 pushes and 1,000 fetches a second, for 10 s. Both were short of cores, so these are rough. The first two runs were side by side.

| | 3 shards | 9 shards | 3 shards, another run |
|---|---|---|---|
| The busiest node's CPU, over the mean | 1.19, with leaders changing | 1.09 | 1.44; the three leaders had 1.5 times the CPU of the rest |
| CPU for a push and its fetches, ms | 9.6 | 10.4 | |
| Reads and calls for terms, for those | 6.9 | 11.6 | |
| Log entries for a swap | 0.48 | 0.76 | |
| Idle CPU, before idle groups dozed | 1 | 1.6 | |

More shards make smaller batches, and a listing that asks every shard asks three times as many. That buys nothing where the nodes share their cores. Where they do
not, the busiest machine sets the tail.

| Option | Why not |
|---|---|
| A shard for each node, always | Clusters on one machine pay, and gain nothing. |
| Followers build, and send the swap to the leader | It is the third trip again, and the reads stay with the leader. |
| Split a shard when its leader's machine is full | It moves two thirds of the records at the worst moment. |
| **A shard for each machine, from six machines** | Chosen. A machine is a host in the nodes' addresses. |

Each shard prefers one member as its leader, by a pure function of the catalog. That replaces the hand-over from a full machine to an emptier one, which would have fought it.
On 24 separate machines of four cores, at half the target, a push's p50 and p99 were 82 and 299 ms with 24 shards, and 144 and 1,036 with 8 (one run each, at `186b8d48`).
Three to five machines keep one shard: three build each push where it arrives.

The limit of 64 shards is now 256, which leaves each four slots. Between 128 and 256 machines the shares differ by up to a quarter.
