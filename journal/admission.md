# Admission: overload, and a crowd racing for trunk

## Problem

A node must keep its goodput at twice its capacity, and 500 writers who retry on trunk without pause must not hurt
anyone else. A plain limit on requests in flight does neither: slow clients and requests for a dead shard sit in its
slots, and racers come back the moment that they are refused.

All figures are from one quiet 32-core machine, with three nodes and the generators pinned to separate cores, a
repository of 2,000 branches, and three short runs (5 to 10 s) of each build in turn. `scripts/bench storm` and
`scripts/bench overload` run the same loads for longer; here the racers had a generator of their own.

## Overload

Requests are read whole before they take a slot and answered after they leave it, and reach it through lanes for their
ref and shard. Only advertisements give up quickly, since a push refused there has cost nothing yet. Limiting by the
Go scheduler's backlog was considered and not built: it cannot see that a shard or a disk is the bottleneck.

Six cores, at twice the peak rate that 256 looping clients reach. The overload has three times the fetches of the peak,
because each of its 30,000 new users fetches trunk first.

| | peak, pushes/s | at twice that | share of peak | memory of all nodes |
|---|---|---|---|---|
| limits set out of reach | 1,446, 2,104, 2,100 | 351, 1,378, 1,119 | 24%, 65%, 53% | 7.7-10 GiB; time-outs, and the generator out of sockets |
| admission | 2,146, 1,975, 1,974 | 1,697, 1,798, 1,647 | 79%, 91%, 83% | 4.6-4.9 GiB; "overloaded" at the advertisement |

## Racers

**Wrong guess: delay the loser's refusal.** That was the whole first design. Under 500 racers, on a busy development machine,
one gateway counted 5,146 advertisements, 1,555 accepted pushes (nearly all the bystanders') and only 1,235 stale ones.
Most losers never send a push, because Git sees from the advertisement that it has lost, so they went round a thousand
times a second, unseen.

**Kept: know racers by advertisements that come to nothing, and hold back their next fetch.** They then start from a
fresh tip, so more of them land too. Six cores, with bystanders at 300 pushes/s, whose p99 was 13-21 ms when quiet:

| | bystanders' p99, ms | landings in 10 s | attempts per landing |
|---|---|---|---|
| no pacing and no lanes | 403, 207, 185 | 84, 113, 121 | 40, 57, 60 |
| 100 a second per gateway, at most 2 s | 46, 35, 39 | 308, 289, 316 | 7 |

**No gain: running racers' fetches one at a time** (commit dace6bc, since removed). Twelve cores, with bystanders at
1,000 pushes/s:

| | p99 when quiet, ms | p99 under 500 racers | ratio |
|---|---|---|---|
| pacing alone | 30, 18, 32 | 50, 32, 35 | 1.7, 1.8, 1.1 |
| and one fetch at a time | 26, 19, 17 | 48, 47, 40 | 1.9, 2.5, 2.3 |

**Not settled: a slower pace** (33 a second, at most 5 s). Its runs fell on a host that was short of CPU, and gave 25
to 296 ms against 74 to 127.

**The aim of 1.5 times the quiet p99 is missed**, at about 1.7 on twelve cores and 2.4 on six. Racers cost the nodes two
to three cores. By arithmetic much of that is not the retries but the landings: about 15 a second, of 27 KiB, each of
which all 500 racers download, or 200 MB/s. Pacing cannot lower that, and the landing queue, whose clients need not
fetch at all, is the remedy.

## Admitting by the queue for the cores

The fixed number of slots was right for one machine. Across a network a request holds its slot for many round trips, so the same load
needs more slots, and nodes refused requests while their cores idled. More slots for good would have given up the protection above.

**Kept: slots widen fourfold while Go's scheduler has no queue.** The cores count as busy if over a fifth of the goroutines that became
ready in the last 50 ms waited 2 ms to run. The objection above still holds, since the scheduler cannot see a slow shard. So the
lanes also narrow once a request takes 250 ms on average. They never go below the old number.

**Wrong first form: each lane widened by its own requests' times** (`f338f0d`). With slow pushes and quick advertisements, the shards' lanes
narrowed while the node's stayed wide. Advertisements then never waited, and a test saw 192 pushes refused after they had sent their packs.
The shards' lanes are now a fixed part of the node's.

**Pushes before fetches.** A new fetch waits in a queue of its own, which gets one turn in eight while pushes wait. Strict priority was
not built, since a pusher must fetch trunk first, and one token's pushes could have shut out everyone's fetches.

`scripts/bench overload --warmup 8s --duration 10s`, with three nodes on 8 cores and the generator on 24 others, on a quiet machine, in turn:

| | peak, pushes/s | at twice that | share of peak |
|---|---|---|---|
| `644e086` | 2,501, 3,113, 2,748 | 2,360, 2,064, 2,321 | 94%, 66%, 84% |
| `6eacb79` | 2,726, 2,311, 2,571 | 2,055, 2,187, 2,839 | 75%, 95%, 110% |

The median meets the aim of 90% and the worst run does not. The ranges overlap, and a low share follows a high peak, so **no gain is shown**. On three
separate machines of two cores each, one run gave 1,867 of 1,876. Its waits swung between 1 and 2 s, so an overloaded node still lets its queue
grow back to 1.5 s now and then. The load of these runs has no fetches but those of trunk, so the order of pushes and fetches is shown by a test alone.

**Background work.** A merge waits up to 200 ms while the cores are busy, unless 16 lines are waiting behind it. With no such limit, four
mergers would have been held to 20 lines a second. Repair and the scans do not give way, since they have deadlines. The effect on pushes was not measured.
