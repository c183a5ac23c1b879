# An index of keys that the collector need not read

**Problem.** On 24 machines, marking was 2% of the CPU with 100,000 branches, and 11% with 3 million in the eighth minute. A node collected
every 4 s, and each mark took about 0.8 s of CPU. A branch is one key, so there were no keys to cut. But etcd's index has five objects for each,
and those were 80% of all live objects. Finding a key also missed the cache twice for each of its 17 comparisons, which was 2% more.

| Option | |
|---|---|
| More room between collections | Not built. A node already had 3 GiB, and each mark would be as long. |
| Raft over Pebble | Not built: [thousands of lines, and a migration](raft-over-pebble.md). |
| A fork of etcd's server | Not built. Every upgrade of etcd would be a merge. |
| **Our own index, in the field where the store keeps its own** | Chosen. |

[The index](../internal/cluster/etcdgroup/keyindex.go) is one row for each change, in the pages that the table of labels already used. That is 64 bytes and 0.02 objects for
a key of 31 bytes (`BenchmarkKeyIndex`). etcd's interface cannot be implemented from outside, so [the adapter](../internal/cluster/etcdgroup/internals_index.go) stores
a value of a look-alike interface there, after comparing their methods. That relies on how Go lays out an interface, and is the ugliest of [our reaches](etcd-boundary.md).
A test does the same 20,000 random writes, reads, compactions and restores to a store with each index, and compares every answer and the rows that remain.

## What it gained

`scripts/bench heap` ran six nodes of four threads with 375,000 keys each, at 1,500 pushes a second with five fetches each, for 30 s. The runs alternated on 32 quiet cores.
The host was short of CPU in the first pair.

| | `166bedf2` | `087df9c7` |
|---|---|---|
| Live objects in a node, in millions, in two of the runs | 2.2, 2.1 | 0.46, 0.49 |
| Marking, with assists and barriers, as a share of the CPU | 5.0%, 5.4%, 5.6% | 2.1%, 2.0%, 1.9% |
| Collections in 15 s, on all nodes | 24, 29, 29 | 41, 38, 39 |
| So one mark takes, in ms of CPU | 460, 400, 420 | 110, 110, 100 |
| CPU for a push and its fetches, ms | 9.79, 9.59, 9.71 | 9.13, 9.27, 8.99 |
| Push p99, ms | 576, 94, 102 | 78, 65, 47 |
| Largest node, GiB | 2.4, 2.0, 2.0 | 1.7, 1.7, 1.6 |

[The room](collector.md) follows the scanned bytes, so part of the gain went to memory. We left it so: twice the room would save 1% of the CPU, and a first touch of those pages can cost more.

## The loops that read every key

- **A compaction** read every row of the database, and synced it after each thousand, while no write could be applied. One node paused 1,019 times in ten minutes, for 5.6 ms each, to delete 110,000 rows.
  The index knows which rows are dead, so a compaction is now shown only those. It was not timed alone.
- **The members' digests** were 3.7% of that profile. **A wrong guess:** we took that for a steady cost. Members that start together compared their data together every five minutes, and the
  profile had caught the burst. The mean was about 0.2%. The pause is now random, and five minutes at most. One that was 5,000 times as long as the last comparison was taken back: it saved only
  that 0.2%, and after a start of 0.7 s even a small shard's damage could lie unseen for 90 minutes. A running sum would cost nothing, but would not read the disk, which is the point.
- **The count of a shard's keys** in `status` was a scan behind a cache. The index now counts them.
- **The shard scan** was 1.5% and the tables of labels and copies 0.9%. Both are paced, and stay.

## Conditions

etcd fetched and copied a key's value to compare its revision, on every member. That was 0.9% of the CPU, and each entry does it to the slot table. Conditions now read the index alone.
**A near miss:** a log of format 0 compares the plan's value, and an upgraded member would have replayed that otherwise than its peers had applied it. So that one key keeps its value.

## What is left

A push and its fetches still allocate 1.1 MB in 5,000 objects, for 9% of the CPU. No line makes 2% of the objects. Half of the bytes are copies of the pack, in frames, Raft's entries and
the caches, and each of those costs about 0.1% of the CPU (an estimate from the profile). We saw no cut that was worth its code.
