# Why the tenth minute cost more than the first

**Problem.** On [24 small machines](whole-target.md), the whole target took 39.8 cores in its first minute and 46.8 in its eighth. Calls to read packs rose from 2,300 a second
to 9,400, and calls to write the index from 7,100 to 10,000. Nodes copied 190 MB a second from old segments to new ones, where clients pushed about 80.

## The users age too

That part is honest load, and the generator is unchanged. A branch gets about ten pushes, and the least busy users push every 45 s, so branches reach their steady length only after
some ten minutes. A push searches every pack of its branch. One push in eleven amends, which copies the branch to a new line. So 139 MB a second were being reclaimed.

## Who read

We aged six nodes four times as fast, with a quarter of the users, grace and cache for each push a second, and noted the caller of every read:

    SERVER='dev --nodes 6 --grace 8s --cache-memory 32' scripts/bench small --files 1500 --rate 60 --users 225 --fetches 5 --trunk 0 --queue 32 --duration 150s

Reads rose from 0.75 for each push to 4.06, much as they had on the machines. **We had taken them for reads of other nodes, and nine in ten were of the node's own disk.**

| Reader | Reads for a push | What was wrong |
|---|---|---|
| Requests that missed the cache | 3.0 | It admitted by frequency. For 0.44 of these, it lacked a pack of the push that had just been made. |
| Removing a former line's index entries | 0.76 | It read every pack from the disk, on any member of the shard. |
| The indexer, for a new line | 0.19 | It read the disk, a second after the push. |
| Compaction | 0.14 | It read the disk, and left its result in the cache of any member. |

## What each change gains

Only the first was measured alone, by replaying that trace in a model of the cache. The others are told apart by their callers or their counters, in runs that had them all.

| Change | For each push, once aged | Before | After |
|---|---|---|---|
| Blocks are kept by recency | misses | 3.0 | 1.4 |
| Packs of up to 1 MiB, and not 256 KiB, are cached as they are written | first reads of larger packs, which bounds the gain | 0.38 | |
| A shard's upkeep is done by its preferred leader, through the cache | reads by upkeep | 1.09 | about 0.1 |
| A busy node with room copies a segment when a tenth is live, and not a third | KB copied, by all replicas | 45 | 11 |
| An amend hints only its new commit, and removals ride with other calls | calls to write the index | 3.45 | 2.94 |
| At least four slots' removals share their calls | calls to delete packs | 0.15 | 0.13 |

Objects are kept by recency too, which made [the list of wide trees](wide-folders.md) needless. The last row should gain more with 24 shards, where a batch had one slot.
Trunk is compacted by a follower, since every request waits for its leader. That is reasoned, and was not timed.

Together, on a quiet machine of 32 cores: six nodes on six loopback addresses, so six shards, with `--grace 5s --cache-memory 170`, under
`--files 4000 --rate 750 --users 1900 --fetches 5 --trunk 0 --queue 400`. That is each machine's share of the target, ageing six times as fast. The builds took turns.

| For a push and its fetches | `a9f0f094` | `b196fba4` |
|---|---|---|
| CPU in seconds 5 to 12, ms | 11.6, 10.9, 11.4 | 11.5, 11.6, 10.9 |
| CPU in seconds 47 to 68, ms | 12.3, 12.5, 11.4 | 11.5, 11.8, 11.7 |
| Reads of packs, early; late | 0.95; 2.8 | 0.29; 0.63 |
| MB allocated, early; late | 1.16; 1.45 | 1.17; 1.35 |
| A late push's p99, ms | 41, 33, 28 | 22, 25, 25 |

The gain in CPU is within the noise there. That machine hides the cost of packets, of disks and of memory's first touch.

On the 24 machines, one run each, on different hosts. The later build, `0404b28a`, has other changes too, and its counts are from 18 nodes.

| The whole target on 3 million branches | Before, in the eighth minute | After, in the fifth |
|---|---|---|
| Calls for a push: to read packs; to write the index; to delete packs | 3.1; 3.3; 0.15 | 0.97; 2.2; 0.04 |
| KB copied between segments, for a push | 63 | 16 |
| Mean time to check a push, ms | 9.9 | 1.8 |

In that run trunk's preferred leader still made its 8 compressions and 34 snapshots, and was often judged slow. The run had four bursts of over a second, which we have not tied to those.

## The price

We timed the caches' change alone, in a monorepo of 40,000 files with a cache of 16 MiB, three runs each on a noisy host. A sparse start took 10 or 11 ms of CPU, against 9, and a warm
depth-1 clone 120 to 140, against 110 to 120. No other case was clearly dearer. At saturation on three nodes, with the usual cache, a push took 2.9 to 3.4 ms, against 3.1 to 3.6.

- One long walk of trees can now push the other objects out of the cache. Pushes then inflate their bases again. Long reads of blocks still have their own part.
- A busy node's segments may be ten times its live bytes, and not three. That holds only while its free room is over four times those bytes, and it catches up once quiet.
- If a worker is killed within a second or so of removing a line, the line's index entries may stay. They lead to no record, and cost only space. That could happen before, in a shorter time.

## What was not worth it

**Tuning Pebble.** We played one node's share of 15 minutes of the target into its Pebble, once for each setting, on a crowded machine. These are the last five minutes:

| Memtable, MiB; threshold of level 0 | MB compacted | CPU, s | And for one expiry of the index |
|---|---|---|---|
| **8; 4** | 250 | 20.4 | 2.0 |
| 8; 12 | 102 | 18.3 | 2.4 |
| 32; 4 | 44 | 18.8 | 3.8 |

What compactions save, lookups and the larger skip list mostly spend. The best row would save 0.3% of a node's CPU.

**Writing over old segments** would spare each fsync a change of the file's length. Those fsyncs are 2.4% of the CPU, and the writes 1.5%. It was not built: a replay would
take the old records for new ones, and the audit goes by each file's length.

**An amend that keeps its line's packs** would nearly halve the bytes stored, and was not built. A pack's notes name their line, and two records would name one pack, so it could
be deleted only by fence and scan. The copy is also a compaction, without which each push would search more packs.
