# Lateness makes no work

**The problem.** On 24 machines the whole target ran for three minutes, and then collapsed, and half the load did not end that. Admission shed almost nothing, since a listing gave up its permit just before
its longest wait. A late call also went round its relay, aggregator or leader, so a late shard got more calls. [The design page](../docs/design/admission.md) has what was built.

## Where the window is

| Option | Outcome |
|---|---|
| Only keep the permit | In a trial, 400 of 600 listings a second succeeded where none had. But one slow home then takes every permit, and refusals fall inside a 200, which Git does not retry. |
| A window around each call, in the shard's connection | Not built. A request would wait there with the node's permit, so one shard could still take them all. Shared reads belong to no one request. |
| A place in the window of every shard that is needed | Not built. A request would hold a healthy shard's place while it waited for a slow one's. |
| **One place, in the window of the latest shard that is needed** | Chosen. Lateness is the age of the node's oldest unanswered call. While none is over 100 ms, nothing is foreseen, and a request takes its ref's window. |

On the simulated clock, with 160 fetches a second and a home that merges 40 of its 80, it served 40 a second, and shed the rest at their first request. The other home's users never waited, and all was as before within 3 s.

## Second attempts

Each node has one budget: 30 at once, one more each second, and one for ten answers. To go round a peer that is silent, slower than the others, or has failed, is free.

| Place | Now |
|---|---|
| Relays, aggregators | They are waited for, and say whether the shard is late or out of their reach. A second relay is from the budget. |
| Searches for a leader, polls of terms, hedged reads and writes of packs, a fetch that leaves its leader | From the budget. |
| A full leader | It queues work by credential, and has the gateway wait. |
| Spares for names and notices, tables for rows | Not for a shard that is only late. |
| A small repository's listing | It leaves out only shards that are down. A late aggregator causes no scan. |
| Reads, merges and queries of labels | Dropped once their callers have left. A bundle is kept as its listing is answered. |
| **Unchanged** | Resending after `Busy`, `checkSideloads`, a fetch's dearer searches, a push's eight attempts, `Void`, the relay of packs, partial queries of labels and roots, and stretched timeouts. |

## Figures

`NODES=12 CORES=0-11 TIMES=2 BASE=70 SECONDS_EACH=30 scripts/bench overload`, with one generator, and a core for each node. `bystander` ran beside it, on three more. Each cell has three runs, taken in turn, on a quiet machine.

| At twice the peak, for 30 s | 0.5 | With windows and the budget | Aim |
|---|---|---|---|
| The peak, commands a second | 6,300, 6,829, 7,232 | 7,203, 6,728, 7,441 | |
| % of it that succeeds | 108, 108, 107 | 104, 115, 102 | 90 |
| p99 of pushes, ms | 1,100, 724, 1,111 | 832, 841, 792 | 1,000 |
| p99 of fetches, ms | 1,264, 816, 1,396 | **1,006, 1,016,** 929 | 1,000 |
| Misses that were no 429, of about 200,000 (not traced) | 912, 1,628, 11,200 | **2,965,** 0, **4,070** | 0 |
| Outcome unknown | 0 | 0 | 0 |
| p99 of pushes 3 s later, at 70%, ms | 268, 302, 333 | **710, 761, 445** | as before |
| A bystander's p99, ms: alone | 49, 47, 30 | 26, 27, 29 | |
| Beside a herd | 350, 238, 245 | **205, 273, 273** | 3 times |
| Beside racers | 99, 57, 61 | **143, 121, 63** | 1.5 times |

So this run does not show the collapse in 0.5: the gate sheds all of it, since the cores fill before any shard does. The change does not help a bystander here, and the recovery is slower. We do not know why.
Three minutes, 24 machines, and racers who own 10,000 branches (`BESIDE=owners`, whose set-up outlasted our runs) have not been measured.

### A second look

These ran on six nodes of one core, for 20 to 25 s, once each.

- **The misses that were no 429 were very likely the generator's.** A queue stands only after three seconds, so that a burst is served whole. By then 3.3 s of the excess has piled up, which on twelve nodes is
  19,000 to 24,000 connections, and the generator had 20,000 descriptors. That sum gives 2,800, 0 and 4,100 for the three runs above. On six nodes there was no such miss in three runs, and with 9,000 descriptors there were 4,283,
  all "too many open files". `scripts/bench` now counts those apart. Twelve nodes were not run again.
- **A queue that stands now sheds after 50 ms, and not 150.** Slow requests had spent most of their time in their credential's window, though begun work goes first there. We take it that first requests,
  which cost nothing, were let in by the hundred whenever no begun work waited. The p99 of pushes at twice the peak was 1,215 ms, against 2,163 in two runs with 150. **The aim of 1 s is missed.**
  An earlier build with 150 had 1,078, and we did not trace the rise.
- **The recovery is not traced.** Three seconds after the load fell, the p99 was 511, 320, 1,264 and 491 ms in those four runs, against 100 to 200 before the surge. No backlog was left: it was low first, and rose again
  for a few seconds at a time. The grace period was 30 s, so the upkeep of the surge's pushes falls due about then, but a profile of the slowest run had only 4% in scans, on cores that were 64% busy.
- **The herd** had [a cause of its own](bugs/a-herd-passes-for-steady-load.md). Beside racers, a bystander's p99 went from 41 ms to 72, and nothing was changed for them.

## Wrong guesses

- That relays and aggregators were all of it. With those mended, most calls after a pause were searches: each of 120 gateways had ten in hand. A search now costs more in a larger cluster.
- That a search which finds no one shows an outage. On a full link probes time out, and followers refuse since their leader is late. Only silence, or a refusal by the leader too, now counts.
- That pings are free. Every node pinged a slow peer again and again before any answer, and that peer replied to calls that had been cancelled.

## On 24 machines

`9e9538a6` had 70% of the target, then twice the target for three minutes, and then 70% for 20 s. That is one run, with 20,000 branches, and [the usual method](where-the-time-goes.md#after-the-work-on-speed). We took the target for the peak.

| | Result | Aim |
|---|---|---|
| Served, a second | 3,390 pushes and 12,500 fetches, or 88% of the target's commands | 90% |
| p99 of those | **7.5 and 7.9 s.** A second's rose from 4 s to 8 as the run went on | 1 s |
| Misses: a 429; refused inside a 200; timed out | 1,007,000; **32,000; 37,000** | only 429s |
| After the load fell | Misses ended in 18 s. **The p99 was still 5 to 8 s after 20** | normal in 3 s |

No answer was wrong. **It keeps serving, but the wait is not bounded.** The median machine's commits took 149 ms, and the last one's 1.9 s, with 18 cores idle, so the queue stood at the shards and not at the gate.
Members saw 0.7 changes of leader a second. A unit made 2.9 reads of packs, 1.7 queries of the tables of commits and 0.6 writes of packs apart from its swap, so the fallbacks that are listed above as unchanged still make work.
Offloading went on, at 2.9 requests a unit, and we do not know whether it helps or harms there.

## Bounding the wait

**The questions.** On one machine the cores fill before any shard does, so it cannot show the queues at the shards. On 24 machines, which width of a node's permits keeps the wait under a second at twice the target,
and what does that cost in commands served? And is the thirteenth minute of the whole target the work of full disks?

**What the samples of the run above showed.** Most gateways hardly waited for a core. Each had 1,024 requests at the shards, and hundreds more in whichever of its queues had not yet stood: the credential's window, a shard's, the node's.
Each queue took the overload for a burst for three seconds, forgot that a second after it had last shed, and began again. And a node that offloaded let in every fetch, since a fetch is shed at its capabilities, which it kept.

**The change.** The node remembers who asks too much (`admit/overload.go`), and meanwhile steers its permits by the time for which they are held (`admit/narrowing.go`). A node that offloads hands over the capabilities too, and
keeps a push's advertisement while it has a backlog. None of the fallbacks that we had blamed was touched: with no queue at the shards, they did not run.

One run at twice the target changed the rule every 30 s. The target is 17,800 commands a second.

| The permits settle where | Permits: the median node | Commands served | Mean of each second's push p99, ms |
|---|---|---|---|
| 3 in 4 take under 100 ms | 106 to 124 | 15,500 | 410, after the onset |
| **3 in 4 under 150** | 141 to 212 | 18,900 | 560 |
| 9 in 10 under 200 | 201 to 226 | 17,500 | 630 |
| 9 in 10 under 300 | 267 to 323 | 20,100 | 950 |

| Twice the target for three minutes, one run each | Before | After | Aim |
|---|---|---|---|
| Served, a second: pushes; fetches | 3,390; 12,500 | 4,170; 14,100 | 90% |
| p99 of those, s | 7.5; 7.9 | **1.6; 1.8** | 1 |
| Mean of each second's push p99, after the first ten, s | 4 to 8 | 0.5 to 0.9 | |
| Misses: a 429; refused inside a 200; timed out | 1,007,000; 32,000; 37,000 | 1,329,000; **28**; 0 | only 429s |
| After the load fell to 70% | slow after 20 s | normal in 2 s | 3 s |

They were different machines, whose hosts took 7 cores and about 3. Pushes are a larger share of what is served than of what is offered.

**What is left is the onset.** For four seconds nothing may be refused, since it may be a burst, and what was let in takes six more to drain. That is 5% of the run, and so its p99.

| Tried | Outcome |
|---|---|
| To learn how slow requests are by nature while there is no overload | It learnt 210 ms from the onset, which undid the narrowing. It is now timed at the narrowest. |
| No such allowance | A machine that had lost two thirds of its cores narrowed to 32 permits, and its pushes timed out. On the simulated clock, a distant cluster never came out of an overload. |
| To narrow at the first sign of a surge, before anything is shed | The onset lasted 16 s, and not 10. The commits are "Narrow a node's permits at the first sign of a surge" and the one after. |

At 70% of the target, one machine lost two thirds of its cores for a minute. It shed 1,284 commands, and **132 fetches timed out**. The generators do not say whether those all went through it.

### Fifteen minutes

The whole target then ran on 3 million branches, with a trial of this change. **No push of 2.7 million missed,** and two fetches of 12.5 million timed out. A push's median was 129 ms, and its p99 624.

| Minutes | 2 and 3 | 8 and 9 | 14 and 15 |
|---|---|---|---|
| Mean of each second's p99, ms | 320 | 490 | 470 |
| Cores of 96: computing; system calls; tunnel; hosts; idle | 26; 10; 28; 3; 29 | 28; 10; 26; 4; 27 | 29; 10; 27; 2; 27 |
| A commit, ms: the median machine; at 90%; the last | 12; 18; 19 | 14; 19; 26 | 17; 22; 29 |
| For a unit: CPU, ms; reads of packs; offloaded requests | 12.0; 0.4; 0.7 | 12.5; 1.0; 1.7 | 12.9; 1.1; 2.6 |

We cannot credit the change, since nothing was shed. The hosts took half as much as in the run that failed, and the disks ended with 8.6 GiB free. Just below that, [the caches took no more entries](bugs/caches-go-stale-on-a-filling-disk.md),
which is the likeliest cause of that run's thirteenth minute. We did not show it. The profile of the fourteenth minute differs from the second's mostly by offloaded requests.
