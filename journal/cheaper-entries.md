# Cheaper entries, and fewer

**Problem.** At the whole target a *unit*, a push and its five fetches, made 0.8 log entries and wrote twelve keys on each of three members. By the profile of 24 machines,
applying them was 6.5% of the CPU and 18% of the allocations, reading etcd's store 3.3%, and Raft's loop with its log 3.6%. A fetch's merge took 3.7 round trips.

**What the keys are for.** Ten are names: each fetch by a stranger adds one at two homes. One is the ref, and the rest are notices and their settling. None can go without a weaker promise,
so each was made cheaper. A merge that changes nothing already wrote nothing, and [a spare follower and held notices of commit](cheaper-messages.md) were already built.

## Each change

Nothing is stored or sent differently, but that a lone swap is now nested in its entry too.

| Change | Measured | Before | After |
|---|---|---|---|
| **Entries are applied from their bytes.** etcd is shown a sealed transaction, and still makes each entry's first change, so it keeps the locks and the revision | `BenchmarkApply`, for 30 keys | 289 µs, 1,023 allocations | 185, 290 |
| | Share of the profile of 24 machines | 6.5% | 4.1% |
| **Reads go from the index to the row,** and the index has three levels | Reads' share there; the index's searches | 3.3%; 2.7% | 2.9%; 2.1% |
| **Merges are planned as their entry leaves,** several entries at a time, and nothing waits on a quiet shard | `scripts/bench trips` on 12 nodes, a fetch | 5.7 trips | 4.4 |
| **A busy or crowded shard rests between entries,** for 1.5 ms a node and 20 at most | Entries for a unit, 12 nodes at 350 a second. A rest of 0.8 ms a node gave 2.8 | 3.0 | 2.0 |
| | Syncs of the log | 7.0 | 4.9 |
| **Zeros are written ahead of the log** | A write of 6 KB and its sync, alone, on ext4 | 185 µs of CPU, 0.51 ms | 118, 0.30 |
| **Entries are encoded directly,** so `replica` needs no types of etcd's | Share of the profile on 6 and 12 nodes, at 1.8 and 2.2 entries a unit | 1.4% | 0.8% |
| **Settling is paced** | Push p99 in the 30 s after 300,000 branches, on 6 nodes. "After" has every other gain of its day too | 168 ms | 49 |

The runs of clusters were single, and CPU for a unit wanders by 5%. So only the counts and the shares mean much. The runs on 12 nodes filled their cores, and showed no fall in CPU. The zeros double what the log writes, which is 5 KB a unit on each member.
They took 0.2% of the profile of 24 machines, where the share of the log's syncs did not fall.

**A mistake.** The first encoder borrowed from package `message`. A later release may add fields to all that this writes, and the build that plays one then ended over its own sealed entries.
`TestARollingUpgradeAndItsRollbackFailNoPush` found it.

## An entry costs about a millisecond

That is over three members, whatever it holds: two or three syncs, their wake-ups, and four messages. So the number of entries mattered more than anything in them.

Swaps waited only for the entry before theirs, so a shard made as many entries as its commits allowed: 100 a second at the target, and as many at half of it.
A shard now counts its entries in a leaky bucket, and past 60 a second it gathers. Gateways rest by a merge's usual time, so quicker merges raised their calls from 4.6 to 6.6 a unit.
The price is a wait of half the rest, so up to 10 ms on average, for each write to such a shard. A writer that is alone never rests, nor do eight that wait together.

## Just after many branches are made

A push then took 1.8 times its usual CPU. Each new ref leaves two notices, and **to settle one takes about 70 µs:** a scan, a read of the record, and a deletion on three members.
A watermark passes them all at once, so 3 million branches were 420 seconds of CPU, spent at full speed on every shard. The same happens in small at each epoch.

A pass now settles 2,000 a second, or faster if its shard's would take over two minutes. The work is the same. While an owner's notices wait, its listings read more records, or ask the tables.

## Compaction

`BenchmarkCompaction` takes 2.6 µs for each change that it drops, so about 0.7% of a unit. The index's part is now one pass over its pages, with no search for each row.
On 24 machines the first compaction after the branches were made dropped 850,000 keys from each in 10 to 20 s, and did not show in the time of a commit.

## What did not pay, or was not built

| Idea | Why not |
|---|---|
| Reading an inner node of the index ahead of its search, or narrower nodes | No gain beyond the noise. A search waits for memory about ten times. |
| Rows written once for all of an owner's settled notices, and not for each 62 | A paused worker could then write a stale row without checking its notice. |
| One wide notice for a push of many refs | A dead shard would fail that owner's pushes until it was settled. |
| One home for the names of a token that may not push | The target's fetchers may push, and readers of 0.5 would not look at both. |
| Our own loop for Raft, without two wake-ups for each `Ready` | About 0.5% by count, beneath everything that a rejoin relies on. |

## What stands in the way

- A key still costs each member about 6 µs: a third in the index, a third in bbolt's `Put`, and the rest in its commit. Fewer keys need another stored form for names.
- A merge's call is shared only by those that one gateway sends to one shard.
- Each member's scrub reads its whole database, as does its peer's, and that grows with the history: 0.3 to 0.75% in the first minutes of the target.
- By reasoning, a user's second tier of names fills during the first ten minutes, which adds about 2 KB to what a unit writes on each member. No run of 15 minutes was made for this entry.
