# A push in one call and one round

**Problem.** A push on a large cluster made five calls for its storage: one to the branch's owner, three to put the pack, and one to swap. It waited for
[three round trips](three-trips.md). A server with no features needs one call and two trips, and the cost of a push follows its messages and wake-ups.

## Replicating the pack with its swap

Only the last was built. The others' figures are by reading etcd 3.7.

| Design | Writes of the pack to each disk | Fsyncs in series | Why not |
|---|---|---|---|
| The pack is inside the entry | 2 | 1 | At 3,000 pushes a second a shard's log grows by 78 MB/s. etcd keeps 5,000 entries in memory, cuts its log by count, and reads all of it at a start. It would begin five files a second. |
| The entry goes in the pack's segment, and etcd's log is written late | 1 | 1, shared by all groups | The best by counts. But Raft's log would then live in two files with two owners, and to lose `packs/` would lose votes and records. |
| The pack goes beside the entry, by calls of its own | 1 | 1 or 2 | No packet is saved, and an entry that is sent again can commit with one copy. |
| **The pack is in the entry's messages, and not in the log** | 1 | 1: two files, side by side | Chosen. CockroachDB does this with SSTables. |

So a pack shares its swap's packets and its batch, and **not its fsync**.

The model (`sideload.pml`) fails without any of four rules. Two were foreseen: wait for both syncs, and send the pack again with an uncommitted entry. Two were not.

- **Cut the log at a start.** With two syncs side by side, a crash can leave the entry without its pack. To sync the pack first would not do: a lone
  holder of the entry may lose `packs/`, be elected, and commit a ref that no one can read.
- **Write once more after raising the pack watermark.** The pack of a swap that lost is an orphan. If it were deleted before a quorum had logged that its entry is committed,
  a blackout would have every member cut that entry, and the acknowledged swaps that share it.

A pack's record names the nodes that the writer took for the shard's members. The entry therefore also compares the key that a leader writes before each change
of membership. One change cannot make a quorum that lacks a quorum of the old voters, and two fail the comparison.

## Forwarding the swap

| Design | Why not |
|---|---|
| Send it again under the same operation id | A paused leader reads the ref after two forces have restored the old tip, and applies the push again. |
| The gateway fixes the record's version | It has none without a read, or a cache of what the advertisement read. |
| Bind the call to the leader's term | A lost reply does not end a term. |
| **A ticket** | Chosen. The swap needs a pin to be absent, as a creation's already did. To write the pin calls the push off. |

The pin does not say whether the push came first. A record lists only its last few updates, and a deletion ends the list. So the gateway reads the ref's history
from the last revision that it had heard of, which every reply now carries. That is exact, unless the slot has moved meanwhile.
`forward.pml` fails if the pin is not written, or is written after the look; if the look is at the tip; and if the leader uses its own epoch, or its own catalog's revision.

Where every node is a replica, nothing is forwarded. The pack would cross the network as often, and one node would do all the building.

## Measured

Before and after this change alone, in turn, three runs of 6 s each on 32 cores, with 3,000 users and no fetches. The host was crowded, so the waits say little.

| CPU for a push, ms | Before | After |
|---|---|---|
| 3 nodes, 500 a second | 10.41, 9.36, 9.08 | 8.95, 8.71, 7.93 |
| 3 nodes, 256 clients | 7.20, 4.38, 4.21 | 4.49, 4.17, 4.12 |
| 12 nodes, 1,500 a second | 9.54, 8.95, 9.25 | 8.64, 8.38, 8.45 |
| p99 at 500 a second, ms | 121, 47, 24 | 46, 37, 21 |
| p99 on 12 nodes, ms | 150, 115, 56 | 126, 124, 61 |

We had hoped for a quarter, and got a tenth below saturation and next to nothing at it. There the old calls and fsyncs were already shared by many pushes.

## Smaller changes

Counts for a push, on three nodes at 200 a second, side by side on a crowded machine. Each count belongs to one change.

| Change | Before | After |
|---|---|---|
| An append leaves in one system call, where HTTP's chunks and TLS's records made several | 23.6 writes | 17.7 |
| Two buffers on a pack's way to its swap are reused | 769 KB allocated | 721, with other work of the same hour |
| etcd's database is synced once a second, and not ten times. No one can read or apply meanwhile | 0.14 syncs | under 0.02 |
| An idle group's clocks run six times slower | 80 messages a second | 13, by design |

Sideloading itself added about 80 KB of allocation to a push, since etcd's transport wants each entry in one piece. Raft over our own calls would save that, and would let groups share packets. It is not built.

Together those four took a push and its five fetches, at 375 a second, from 13.0, 12.3 and 12.3 ms of CPU to 11.7, 12.2 and 12.2. They did not visibly change the p99.

**The rarer sync was taken back.** A rejoin reads the membership from the database. So a power cut within a second of a cluster's founding left groups that had served, and that found
too few members with data. The stall is real on a slow disk, and to try again, the database must first be synced before a member serves and at each change of members.

## A spiral on real machines

At first a gateway forwarded nothing to a leader that it judged slow, and sideloaded nothing if any member was. On 24 machines near their limit, 10 to 30% of pushes then took the
dearer way, which made more nodes slow. There were also 640 searches for a leader each second, and a search chose a follower whenever the leader answered 50 ms later. A follower takes
no sideload, and reads by ReadIndex. A leader that still answers now keeps its calls, and only its followers may replace it.

## Against the release

In turn on 32 quiet cores, by `scripts/bench peak --users 3000 --trunk 60` for 5 s and `NODES=12 scripts/bench trips`. The later commit has all the other work since the release too.

| | `2f65cbc` | `aedbfa4e` | Aim |
|---|---|---|---|
| Round trips of a push, on 12 nodes | 6.1, 6.1, 6.2 | 4.1, 4.1, 4.1 | 4.5 |
| CPU of a push at saturation, on 3 nodes, ms | 3.56, 3.16, 3.30 | 3.14, 3.28, 3.20 | 2.0: **missed** |
| Pushes a second from 256 clients | 4,563, 5,496, 5,144 | 4,711, 4,683, 4,857 | |
| Their p99, ms | 94, 84, 84 | 101, 90, 95 | |

**The peak on three nodes is 8% lower, and its p99 an eighth longer,** by the medians. The cause was not isolated. One suspect is that every pack now passes through the leader, and is copied
on Raft's one goroutine. In a profile of three nodes, the swap and its pack were about a quarter of the CPU, so they cannot meet the aim alone.

## A member that lags

An entry that was already committed carried its packs only if they were still in memory. In one run of `TestPromisesHoldOnThreeNodes` on full cores, `fsck` found copies
short for nine minutes, and last of all 274, of which those that it named were recent and on one node. There are two likely causes, and the run did not tell them apart: a lagging member never
got those packs, or `fsck` asked before they came. The leader now reads them from its disk, up to 32 MiB a message, and `fsck` waits up to 10 s for a missing copy.
The test passed once with the first change alone, and once with both, each time on a quieter machine.
