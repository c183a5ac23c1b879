# A linearizable read in one round trip

**Problem.** On 27 nodes a read of trunk took three round trips in series: gateway to relay, relay to leader, and leader to a
[follower](read-barrier.md). Each hop also had a batcher, in which a request could wait for the whole batch before it. A leader that got over
500 such reads a second for each core asked for a pause as well. [Counting trips](counting-trips.md) showed the sum.

## Who asks the follower

A read is safe if a majority of the voters was in the leader's term after the read began. Either end can find that out.

1. **The leader asks,** after the read arrives. That is a second trip, but one call serves the readers of every gateway.
2. **The gateway asks,** at the moment that it calls the leader. That is one trip, but a call serves only that gateway's readers.
3. **A lease.** No call at all, but a clock would decide correctness, and a paused virtual machine's clock stops. Not built.

Commit 0e6bf20 has the first two. `COPPICE_LEADER_ASKS=1` selects the first there. All figures are from a busy machine.

One shard, 21 gateways, and 5 ms added to each call. The range is of three runs. A sleep that overshoots makes one trip read as 1.2.

    go test -run xx -bench DistantReads -benchtime 3s -cpu 4 ./internal/store/refstore/shards/replica

| Reads a second | The leader asks: trips | calls | The gateway asks: trips | calls |
|---|---|---|---|---|
| 100 | 2.5 to 2.6 | 1.9 to 2.0 | 1.2 | 2.0 |
| 1,000 | 2.7 to 2.8 | 1.3 | 1.2 | 2.0 |
| 6,000 | 3.0 to 3.1 | 0.7 | 1.4 | 1.5 |

Whole clusters, one run each. Both columns include the other changes of that day to pushes and listings.

    NODES=27 SECONDS_EACH=8 scripts/bench trips
    BRANCHES=20000 RATE=500 SECONDS_EACH=8 scripts/bench calls --users 2000 --warmup 8s

| | The leader asks | The gateway asks |
|---|---|---|
| Trips for a push, 27 nodes | 6.2 | 5.0 |
| for a fetch on one connection | 3.0 | 2.0 |
| for a fetch across nodes | 5.1 | 4.0 |
| Calls for a push and its fetches, 24 nodes at 500 pushes/s | 33.2 | 32.8 |
| of which for terms | 6.4 | 5.7 |

At 3,000 pushes/s the difference in calls is real. On 24 machines at `b275aee`, the gateway's form made 9,500 calls for terms a second and the leader's 1,400.
But that build was overloaded for another reason, so that most fetches missed their owner, and both forms had the same p99 of about 620 ms.
**We have no comparison of waits on a loaded cluster that was not overloaded.** That run also showed a mistake: followers that were judged slow were not asked at all,
so leaders turned to ReadIndex up to 625 times a second. They are now asked last.

**Chosen: the gateway asks.** It saves a trip on every read from outside the shard, and on a busy shard costs twice the calls for those reads. But a fetch's read
is made by the branch's owner, which is a member of the shard. A follower's own term is free, so two in three of those need no call for it. The leader's
form remains as the fallback, and for the reads that a leader makes itself, such as before it refuses a swap. Both use the same code.

A call for terms is made as cheap as a call can be. It has no goroutine at either end, covers all of a node's shards, and reads one atomic
number, the term of the last message that Raft sent. We planned to let terms ride on a fetch's call for packs. Once fetches were listed at the owner,
there was no such call left to ride on, so that was not built.

## The unsafe forms

We broke each condition in turn, and saw a test in `barrier_test.go` fail.

| Broken so | What would go wrong |
|---|---|
| A follower gives etcd's term | That is the term of its last applied entry. It elects another leader, and still confirms the old one. |
| A read joins a call for terms that is already out | The term may be from before the election. |
| A majority of the catalog's members will do | The catalog may list three while five vote. |
| A member answers though it is not serving | Its disk may have forgotten a term. |
| The leader does not wait to apply its commit index | A follower may have acknowledged a write that the leader has yet to apply. |
| The leader has not committed in its term, or is in a joint configuration | It does not know what is committed, or what a majority is. |

A real deposed leader finds out within half a second, which no test can rely on. So the tests replay a recording of its last answer.

## Batches

There were four rules: fixed gaps of 1 ms for reads and 8 ms for log entries, no overlap for terms, and the leader's pause. A gap was also checked only when
the next item arrived, so a lone waiter sat out the whole batch. Now there is one: a batch leaves when none is in flight, or half of a usual batch's time after the
last, and 4 ms at most. That also slows the callers of a swamped leader, so the pause is gone.

**Overlap is not free.** On loopback a commit takes about a millisecond, and overlapping at half of that only made more log entries. With
`-bench 'Push/branches=100000/rate=3000' -benchtime 15000x -cpu 6`, each run beside one with no overlap of commits:

| CPU a push, µs | With overlap | Without |
|---|---|---|
| At half of a commit's time | 1,234, 1,236, 1,289 | 1,129, 1,152, 1,158 |
| The same, but 2 ms apart at least | 935, 1,058, 1,078 | 910, 1,063, 1,063 |

So log entries overlap only 2 ms apart.

## What came to nothing

- **The leader's disk.** etcd already sends an entry before it syncs it, and applies committed entries before that too. There was no trip to save.
- **Syncing etcd's database every second,** and not ten times a second, since it stops all reads meanwhile. At 375 swaps/s, the share of reads that waited over
  1 ms fell from 0.5% to between 0.1 and 0.3%. But the start-up gate reads the membership from that database, and we would not make it staler for so little.
