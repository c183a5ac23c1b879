# Cheaper keys

**Problem.** With [rows](rows.md) and [names in the log](names-in-the-log.md), a push and its five fetches, a *unit*, cost a third more CPU than in 0.4 on the basic load.
Branches were made at under half the speed. Notices and names are most of what a shard writes, and each key went through everything that a ref's record does.

**The result: branches are made 28% faster, and a lone unit allocates at least 12% less. A full cluster's CPU for a unit did not change beyond the noise.**

## Each change

| Change | Why |
|---|---|
| A. The tables and the feed leave out notices, rows and names | They give no row and no event. Yet each member looked each up in Pebble, and the leader read its earlier state. |
| B. A push of many refs gives its notices 64 to a swap | It made two swaps for each ref, before the ref's own. After any failure it still does. |
| C. Conditions are decided from the index, a lone swap is not nested in its entry, and a call has one time limit | A fifth of a lone unit's allocations were in applying entries, and a quarter of the gateway's in contexts. |

`scripts/bench unit` on a quiet machine, three alternating runs of each, with one generator. C was not timed alone.

| | Before (`ba1db24c`) | Without A | Without B | All (`4efef1a8`) |
|---|---|---|---|---|
| Branches made, thousands a second | 8.5, 10.0, 10.3 | 12.6, 13.4, 14.3 | 10.3, 10.3, 10.6 | 13.6, 12.8, 12.5 |
| CPU for a unit, ms | 15.8, 13.9, 14.1 | 14.2, 15.3, 14.2 | 13.1, 13.7, 15.2 | 14.2, 13.1, 14.0 |
| Memory of twelve nodes, GiB | 8.9, 9.1, 9.0 | 8.7, 8.6, 8.8 | 8.7, 8.6, 8.5 | 8.3, 8.5, 8.4 |

"Without A" still has the tables' scan leave those keys out. So B is the gain in making branches, and A saves about 0.3 GiB. All together took a lone unit of first fetches
from 14,300 allocations to between 11,000 and 12,600, and the gateway's from 4,450 to 4,050. Those counts are from a crowded machine, where the background is large and is taken off.

## Against 0.4

Three alternating runs, with one generator. Calls and packets are medians.

| | Basic: `48e27d9f` | `188f7fcb` | The aim | Ordinary: `48e27d9f` | `188f7fcb` | The aim |
|---|---|---|---|---|---|---|
| CPU for a unit, ms | 12.0, 11.2, 10.5 | 17.9, 13.5, 13.5 | 8.4 | 22.5, 23.4, 21.6 | 21.9, 20.3, 21.3 | 13.5 |
| Calls | 24.2 | 30.0 | 20 | 47.4 | 35.3 | 24 |
| Packets | 61 | 69 | 45 | 112 | 63 | 56 |
| Push p99, ms | 155, 132, 122 | 262, 164, 166 | | 238, 247, 238 | 284, 231, 281 | |
| Memory, GiB | 6.2 | 8.3 | | 6.4 | 7.7 | |
| Branches made, thousands a second | 17.6, 20.8, 20.4 | 14.7, 12.7, 12.1 | | | | |
| Listings that lacked a caller's ref | | | | 4% | None | |

**Every aim is missed.** The run of 17.9 ms was slowest in its first three seconds, as runs are when the new branches' notices are being settled.

## Calls for a push

`scripts/bench owned` with `OWN='67 1 500'`, so that the repository is large throughout. Three runs of each, on a quiet machine, at `4efef1a8`.

| | 12 nodes: 1 branch | 67 | 500 | 48 nodes: 67 |
|---|---|---|---|---|
| Calls | 17.4, 17.0, 17.1 | 19.2, 19.0, 19.7 | 20.2, 18.6, 19.9 | 22.9, 23.4, 23.6 |

That is 16% more from 1 branch to 500, and 22% more from 12 nodes to 48. Both aims were 15%. On 48 nodes, 1.5 of the 4.2 more calls are relays,
and 0.7 are pings and polls for room. Most of the rest are calls for terms, since a gateway is seldom a member of the shard that it reads.

## Wrong guesses

- **That settling the new branches' notices was most of the gap to 0.4.** It halves the rate for about three seconds, which often fall in the ten that are measured.
  But one run with a warm-up of 45 s still cost 13.4 ms.
- **That a profile of allocations covers its own seconds.** It is as of the last collection, which here is long before. Force one at each end.

## What stands in the way

The profile is flat: system calls are 14%, allocation 12%, applying entries 7%, and the scheduler 5%. The gap is in calls, so cheaper keys could not close it.
These were reasoned about, and not built.

| Idea | Why not |
|---|---|
| Gather more merges into a call | They are 8.4 calls of a unit's 30. Each link carries 35 a second, so to halve them a fetch would rest for about 50 ms. |
| Keep names on one shard of each failure domain | About three calls fewer on twelve nodes, but those shards would not scale. |
| Answer `include-tag` from the tags that the connection was just listed | Five reads and their terms fewer for a lone unit. But behind a proxy that pools connections, that listing may be another client's, and older than this command. |
| Leave out a heartbeat after an append | 1% of a full cluster's packets, and a follower's silence could reach two ticks, which its failure detector would doubt. |
| One wide notice for a push of many refs | Until it is settled, a dead shard would fail that owner's pushes. |

So the packets of a lone unit did not fall. `TestTheCostOfAPushOnTwelveShardsDoesNotRise` allows 130, and windows of about 5 s gave 114 to 123, or 135 if they took in the nodes' measuring
of the repository, which comes every 15 s. At a load average of 300, windows took 8 to 14 s, and five in a row gave 147 to 178. So that test must run alone.
