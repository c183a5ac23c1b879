# What a unit's packs cost, and level upkeep

**Problem.** At the whole target on 24 machines, a unit (a push and its five fetches) made 2.3 reads of packs, where 0.4 made 0.4. Pebble was 6% of the CPU.
When the cluster fell behind, fetches left the quick path, and long runs worsened after some minutes, as upkeep began.

**Our first guess was wrong.** We took the reads for fetches that had missed their bundles. They were the two followers of each shard, which read every fresh pack back
for their tables of commits, by a call to themselves. And most of Pebble's share was not the packs' index, but those tables.

## Each change alone

Shares are of that profile. Counts are of nine nodes on one busy machine, at 100 to 150 pushes a second, one run each.

| Change | Before | After |
|---|---|---|
| A follower caches a pack's index as it stores it: reads of packs for a unit | 2.32 | 0.45 |
| A disk remembers the names of its newest epochs, and does not search for a new one: share of a local profile (0.85% at the target) | 0.37% | 0.04% |
| A leader bundles a fresh push for a fetch by id, from its own copy of the record: fetches planned for a unit of an ordinary day | 1.41 | 0.84 |
| A bundle is set aside until its fetch comes: its life at the target, by arithmetic | 0.5 to 0.9 s | 30 s, or 2,000 late ones |
| Long scans take half of their rest along the way | below | |

The tables were measured by `BenchmarkHalfAMinuteOfTheTarget`, which plays 24 minutes of one member. Its CPU wandered by a quarter on that machine, and its bytes did not.

| For one push, on one member | CPU, µs | Compacted, bytes |
|---|---|---|
| Before | 227 | 7,500 |
| The rows of branches that have just changed are remembered | 176 | 7,200 |
| And a compaction waits for 10 flushes or more, and not 4 | 150 | 5,600 |
| And there is one level up to 256 MiB, and not 64 | **102** | 3,100 |

Each compaction still takes a core for over a second. All 72 members used to make theirs in the same seconds, every two minutes. Now each draws its own interval, of five to eight.
The index of packs now waits for four to six flushes, and not two. That was not measured alone.

## Level scans

Scans are the largest part of upkeep: 1.5 to 2% of the CPU with a grace period of 30 s. Reclaim was 0.3%, deletion 0.1%, and the ref log's archives and the compaction of lines 0.1% each.
The fence and the snapshot of trunk did not show, and no scrub comes in the first hour. So the mean is small, and the harm is that a scan ran at full speed and then rested.
At the target, retirement reads 3 million records on one machine, and all shards scan themselves at the same moment.

Six idle nodes held 240,000 branches, with that grace period. Each node's CPU was read once a second for 72 s, in one run of each build, side by side.

| % of a core | Mean | Median | The busiest 5% | The busiest second |
|---|---|---|---|---|
| Before | 9.3 | 6 | 28 | 85 |
| A scan takes half of its rest along the way | 9.0 | 8 | 17 | **36** |

The price is that a large scan's findings are acted on up to 90 s later. A scan that an operator or a full disk waits for does not pause, nor does one that is behind.
Reclaim also rests between its moves while there is room to spare, which we did not measure.

A scan judges a pin by its age when the scan began, since it reads the readers' leases only once.

## What did not pay

| Tried or counted | Result |
|---|---|
| A small level between the flushes and the last, to absorb them | From 1.5 to 2.1 times as much was compacted. Pebble's scores soon push everything down. |
| No compression of the tables; blocks of 16 KiB | 119 and 96 µs, against 102. |
| More flushes to a compaction, without remembering rows | No gain, since each lookup then searches more of them. |
| Followers update their tables every 5 s | About 0.2% of a unit, by arithmetic, for a slower failover. Not built. |
| 5 ms between a node's fsyncs of packs | A fifth fewer at the target, or 0.3% of a unit, for over a millisecond of each commit. By arithmetic. |
| Segments that are zeroed in advance | An fsync takes 120 µs of CPU and not 200, but every byte is written twice. To reuse old ones, a record would have to name its segment. |
| A push's hint of its commits waits to share a call | That is one of the unit's two calls to the cache. But half of CI fetches by id within 50 ms, and each would ask every shard. |
| A follower makes its own bundles | It would save a twelfth of their bytes on 24 machines, but cost more than it saves on three. By arithmetic. |
| The hint carries the bundle | It would save a fetch by id one of its two calls, and cost every push 28 KB more between nodes. Not built. |

## What stands in the way

- To write and sync a pack on three nodes is 2.8% of the CPU, and the floor must do that too.
- Bundles are half of the bytes between nodes. Five fetches seldom meet at one of 24 gateways, so each has its own copy sent.
- A fetch's second request still reads the tags' seal, [since nothing ties it to its listing](hot-reads.md#two-reads-that-cannot-go).
- With a short grace period, reclaim copies 23 to 41 KB for each unit, unless the node is busy and nearly empty. Survivors lie among new packs, and are copied again.
