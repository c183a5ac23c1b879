# Starved leaders and busy ones

**Problem.** Two faults pulled in opposite directions. A leader with a slow disk once held pushes up for 3.6 s on 24 machines, and [one stayed for 58 s](bugs/probation-keeps-a-slow-leader.md).
Yet with no fault, [members on full machines](where-the-time-goes.md) saw 3 new leaders a second among 24, and 34 among 216. Each successor then led two shards.
On one of the 24, members found a leader slow 9 times and silent 12 times in four minutes. So both detectors were too eager.

## What changed

| Was | Is | Why |
|---|---|---|
| A leader was replaced if it was *slow*: three times the median lag and 10 ms, on probation, and among the worst two. While replies queued for 10 ms, it also had to admit to a slow disk | It is replaced while it is *very slow*: ten times the median and 15 ms, at present | One rule takes the place of two and a call. A starved machine's commits took 100 to 360 ms, against 10 to 45. A follower's old probation no longer protects the leader |
| Probation spaced the elections | A member stands three times, and then once in 10 s | |
| The lead went back to a member unless that was among the worst two | It goes back only after its probation | On full machines most outliers are not among the worst two |
| A follower timed a call of its own to a quiet leader | It asks the judge of peers | One judge fewer. A killed leader's connection is reset, so it is replaced after 100 ms at any load, where it had up to 560 |
| A silent leader had longer for each 10 ms that replies queued | For each 4 ms, up to 680 ms in all | Hosts pause machines for 200 ms while replies queue for less than 10 |
| Each slow peer was probed every millisecond for each node | Slow peers share the probes of two | Among 216 nodes, 21 may be slow. By arithmetic they took 100 pings a second from each node |

**The price** is that a frozen leader of an idle cluster is found after about 250 ms, and not 160. And a leader that lags three to ten times as much as the median now keeps its shard.

## Figures

The longest write through another node, in one simulated run of six nodes, while a shard's leader was slowed for 4 s. The failure detector was still the old one.

| Fault | Longest wait, ms |
|---|---|
| Syncs take 100 ms; 500; 3,000 | 602; 475; 509 |
| Its packets are 40 ms late | 479 |
| 100 ms; 300; 1,000 | **1,123; 1,268; 2,008** |

`TestMatrixOfSlowLeaders` holds the first two rows to 1 s, just after a follower has been slow. It passed once, and then [failed for two landings](bugs/landing-waits-for-a-slow-disk.md).
On 24 machines at the whole target, the first three changes, with others' work on calls, took new leaders from 3.2 a second to 0.5.

## Lags that a mean hides

A mean of the replies that came missed [a leader that stalls](bugs/stalling-leader-keeps-its-shard.md), and was late to find [one behind a narrow link](bugs/leader-behind-a-narrow-link.md). These choices were reasoned, except for the second.

| Choice | Why |
|---|---|
| Weigh each reply by its wait, and not take a round's worst | A leader gives hundreds of replies a round, and a follower one. The worst of hundreds would blame every busy leader |
| Ping all voters every 20 ms while a busy leader lags | Without that, real processes lost the lead in six runs of six, but the simulated one kept it for 30 s. It has few calls, and its replies held off the probes |
| Ask for 24 such rounds of 32, and not 6 of 8 | A collection of garbage, or a host's pause, lasts a few rounds |
| Count an overdue ping only toward *very slow* | In the median, two frozen peers would stretch every timeout. And a node that was only paused would serve a probation |
| Let the evidence lapse after eight rounds without any | A node that thawed in an idle group would be unseated for its old silence, as soon as it was handed the lead |

## What is left

- **A delay of 100 ms** takes six rounds to tell from a busy machine's pause. The election came after 760 ms, and the swaps that were under way took 360 more.
  To go by each round's quickest reply would save three rounds. It was not built: with few replies, that is the mean again.
- **With longer delays** the worst waits began late in the fault. We did not trace them. Several callers choose any peer that is alive, however slow.
- **Commits wait for a core** behind clients' work: 55 ms at saturation, where an fsync takes 3. Go has no priorities, so only admission can help.
- **A link that narrows** took those six rounds too, and on a busy machine the longest push waited 0.9 to 1.7 s in ten faults. A leader is now also replaced after two rounds that are 250 ms late, beyond thirty times the usual lag.
  A ping also stays owed though earlier calls are answered. On quiet cores the longest then waited 0.6 to 1.0 s, in eight faults. The two slowest had lags of only 80 to 150 ms, and so still took six rounds.
- **A machine at half speed** kept its share of clients, and the neighbour that inherited its lead then carried two shards. Both now [offload](offloading.md).
