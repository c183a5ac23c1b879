# Linearizable reads that do not wait for an fsync

Since this entry, the gateway asks the follower, and batches follow another rule: see [one-trip-reads.md](one-trip-reads.md).

## Problem

A push reads its shard twice and writes it once. With etcd's ReadIndex under each read, those three calls took a
median of 4 to 5 ms at 3,000 pushes/s with nothing else to do, on a disk that syncs in 0.3 ms. ReadIndex is a round
of Raft heartbeats, and each member sends and answers them from the goroutine that syncs its log. A busy shard is
syncing most of the time, so a read waits for the leader's fsync, then a follower's, then the leader's again.

## Options

1. **ReadIndex** (c06eb62). It remains, for followers and as the fallback.
2. **A leader's lease.** No messages at all, but a clock would decide correctness. Not built.
3. **Witnesses** (8bb4038). All that the heartbeats establish is that a majority was still in the leader's term after
   the read began. A member can say so without the syncing goroutine. The leader asks one follower, once for all who
   wait; a gateway beside a follower brings the answer with its call, and then there is no extra message.

Batching had the same question: how many log entries, and how many reads, to keep in flight. A 1 s interval between
commits of etcd's database, whose fsyncs stop all reads, was tried against the default of 100 ms too.

## Numbers

Three nodes on an otherwise idle 32-core machine whose fsync took 1.4 ms under this load; three runs of each, at
08bc631 with one constant changed. Whole pushes, in ms:

    coppice bench populate --files 2000 --branches 3000
    coppice bench --users 3000 --fetches 0 --trunk 400 --rate 3000 --warmup 4s --duration 10s

| Barrier | In flight | Database commit | p50 | p99 | CPU per push | Log entries |
|---|---|---|---|---|---|---|
| ReadIndex | 2 | 100 ms | 32.1, 33.1, 29.7 | 90, 63, 60 | 5.6-5.8 | 6,700-7,500 |
| witnesses | 2 | 100 ms | (669), 18.6, 17.0 | (misses), 43, 39 | 5.7-5.9 | 7,100-7,700 |
| witnesses | 1 | 100 ms | 15.7, 15.7, 15.7 | 39, 38, 45 | 5.7-6.0 | 4,900-5,100 |
| witnesses | 1 | 1 s | 16.0, 17.0, 13.3 | 41, 56, 33 | 5.6-6.0 | 4,600-6,200 |

The run in brackets was the first on a fresh machine, and collapsed: 2,283 misses in 30,172, and gateways turning
to followers. Its processors waited 10 s for their host, against 2 s in later runs. I could not repeat it, and do not
know that the host was the whole cause.

## Decision

Witnesses halve the median push and take a third off p99. I expected them to save CPU as well, and they do not: reads
that wait less share less, so there are three times as many.

One batch in flight is no slower than two, since Raft syncs one entry at a time anyway. That would not hold across
a slow network, so a second batch starts once the first has taken 8 ms (1 ms for reads). That case is not measured.
The longer commit interval made no difference that three runs can show, and was left alone.

In a profile of all three nodes at 1,500 pushes/s, on a very busy machine, this layer and etcd were about 15% of the
CPU, not counting their share of the scheduler and the sockets. No part of it was above 3%.
