# Every performance run, as first reported

This was the whole of [the performance page](../docs/performance.md), which now gives only the latest results. The text is unaltered, but for
two sections that begin with "Why". So "now" means the commit that each section names, and the words are [the old ones](README.md#old-words).

The number that matters is the p99 wait for a whole push, advertisement included, with errors counted as
misses. The second is CPU per push, over all server processes and with their background work.

## How figures are taken

`coppice bench` drives any smart-HTTP repository as a crowd of unconfigured Git clients would. Pushes fall due
at random whatever the server does, and each is timed from when it was due. Every push is new data (median
20 KiB, mean 28 KiB), traffic is skewed toward a few branches, trunk moves, and every answer is checked. Fsync,
replication, authentication and workers are always on. [The journal](load-generator.md) says what
the generator assumes. The time that it takes to check a fetched pack is no part of that fetch's wait; in figures from before `ec1c247` it was.

    coppice bench --cluster .coppice/cluster.json --rate 1000     against `coppice dev`
    scripts/bench                                                 lists the figures, each one command
    SERVER='bench stock' scripts/bench small                      the same load on stock Git

A run writes three copies of all that it pushes: allow 25 GB of disk a minute at 3,000 pushes/s.

On several machines, run one generator on each with every node's URL and `--json`, and add the results up with
`coppice bench merge`. `--git 200` adds real Git processes to the load. The progress lines, and the rows for
each node, show what a crash did and to whom.

## What the fixes cost

Each commit ran in turn with `bd82da2`, by [the same commands](#what-correctness-cost-in-sum). No answer was wrong. At `76c683f` a push took 4.3 round trips.

| | `bd82da2` | `6acf407` | `bd82da2` | `39388b1` |
|---|---|---|---|---|
| Round trips in series for a push | 3.2, 3.3, 3.2 | 4.7, 4.6, 4.6 | | |
| For a small fetch on one connection | 1.1, 1.1, 1.1 | 3.2, 3.1, 3.1 | | |
| CPU per push at saturation, ms | 4.10, 3.40, 3.19 | 3.89, 3.60, 3.58 | 4.24, 3.48, 3.24 | 4.18, 3.57, 3.58 |
| The same with ten fetches to each | | | 10.33, 9.79, 9.40 | 11.06, 10.63, 10.89 |
| Pushes missed then | | | 0, 0, 0 | 0, **17**, 0 |
| Pushes a second at saturation | 3,795, 5,048, 5,156 | 4,288, 4,798, 4,799 | 3,651, 4,660, 5,288 | 3,861, 4,906, 4,866 |
| A push's advertisement, mean bytes | 830 to 860 | 1,280 to 1,300 | 820 to 860 | 2,760 to 2,790 |

| | `bd82da2` | `a41bf27` |
|---|---|---|
| Round trips in series for a push | 3.3, 3.2, 3.2 | 4.6, 4.6, 4.5 |
| For a small fetch on one connection | 1.1, 1.1, 1.1 | 3.1, 3.2, 3.1 |
| For a fetch whose requests reach different nodes | 3.1, 3.2, 3.2 | 5.2, 5.2, 5.1 |
| CPU per push at saturation, ms | 4.00, 3.49, 3.32 | 4.19, 3.75, 3.70 |
| Pushes a second at saturation | 3,846, 4,689, 5,125 | 3,474, 4,605, 4,706 |

## The baseline

The first working commit, beside stock Git on 32 cores; medians of three runs.
[Ranges and commands](baseline.md) are in the journal.

| At saturation | Stock Git | Coppice, three nodes |
|---|---|---|
| 400 branches | 258 pushes/s, 108 ms of CPU each | 2,829 pushes/s, 6.6 ms |
| 10,000 branches | 59 pushes/s, 499 ms | 3,047 pushes/s, 6.4 ms |

## On one machine

Three nodes and the generator share a virtual machine of 32 AMD EPYC cores and one disk, with 10,000 idle branches. Its host
had other tenants. The runs are short: 10 s after a warm-up of 5. The baseline and `d4a8c9a` ran in turn under the same generator,
three times each after one untimed round, and every run is shown. No answer was wrong.

    scripts/bench latency --users 3000 --warmup 5s --duration 10s
    scripts/bench peak --users 3000 --warmup 5s --duration 10s

| | Baseline | Now | Aim |
|---|---|---|---|
| At 3,000 pushes/s: p50, ms | 15.6, 1,637\*, 33.5 | 132\*, 9.9, 9.3 | 10 |
| p99, ms | 39, miss\*, 74 | miss\*, 137, 20 | 50 |
| pushes missed, of 30,000 | 0, 8,765\*, 0 | 776\*, 0, 0 | 0 |
| At saturation: pushes/s | 2,382, 2,001\*, failed† | 3,786\*, 4,631, 5,229 | |
| CPU per push, ms | 6.1, 6.9\*, failed† | 3.3\*, 3.2, 3.1 | 2.5 |

\* The host kept the machine's cores waiting for about 300 s in all; in the other runs, for 40 to 124 s. † It refused a push while the
branches were being made.

**We miss the CPU aim by a quarter.** The waits meet their aims when the host is quiet, the p50 only just. No one thing takes
the CPU; [the journal](one-machine.md) has the profile.

These were run three times at `a78e918`, in the same way but with no baseline:

| `scripts/bench` | Result | Aim |
|---|---|---|
| `latency` | p50 9.5, 9.9 and 11.4 ms; p99 21, 22 and 27 ms | 10 and 50 ms |
| `small-peak`, and stock Git just before | 4.9, 4.0 and 3.8 ms of CPU a push against 110, 119 and 96: 22, 30 and 25 times | 20 times |
| `fetches` | 1.3, 1.3 and 1.2 ms of CPU per fetch | 1 ms: **missed** |
| `overload` | peaks of 3,953, 6,219 and 5,127 pushes/s; at twice those, 64%, 69% and 90% of them succeed; no node above 1.4 GiB | 80%: **missed** twice |
| `overload` at `6eacb79`, with the nodes on 8 cores of their own | 75%, 95% and 110%, where `644e086` had 94%, 66% and 84% ([more](admission.md#admitting-by-the-queue-for-the-cores)) | 90%: **missed** once |
| `storm`, 500 racers | bystanders' p99 goes from 18 to 27 ms, 16 to 19, and 15 to 25 | 1.5 times: **missed** once, at 1.7 |

Under overload the generator takes more of the cores that it shares with the nodes, and users whose push was refused fetch trunk
again. The rest were run once or twice, at `5736377` or `5973669`; [failover](fault-runs.md#failover-at-3000-pushes-a-second) has figures of its own.

| `scripts/bench` | Result | Aim |
|---|---|---|
| `queue`, 400 a minute | all land on the first try; p99 23 ms, and 474 ms on a crowded host | 250 ms |
| `queue`, 6,000 a minute | all land, from clones 900 commits behind; p99 52 ms | |
| `storm`, the racers themselves | about 1,000 landings a minute, 7 attempts each; the longest wait, 15 s, was the whole run | |

## Three million branches

Half are nested and half in one folder, all at one commit, with 100,000 tags; they are made at about 30,000 a second.
Nine nodes in three shards share one machine of 8 cores with the generator, so CPU per push is high at either size.

    SERVER='dev --nodes 9' scripts/bench branches --rate 300 --users 1000 --duration 40s

| One run | 10,000 branches | 3 million | Aim |
|---|---|---|---|
| Largest push advertisement | 1,225 bytes | 1,276 bytes | 16 KiB |
| Listing for a fetch by name, with `--no-tags` | 84 bytes | 84 bytes | |
| The same by default | 84 bytes (no tags) | 4,500 bytes | bounded |
| Largest node | 0.9 GiB | 1.8 GiB | 4 GiB |
| Pushes alone: CPU per push | 14.5 ms | 16.7 ms | 1.25 times |
| Pushes alone: p99 | 90 ms | 84 ms | 1.25 times |
| With five fetches each, `--no-tags`: CPU per push | 14.9 ms | 19.4 ms | 1.25 times |
| The same: p99 of a fetch | 611 ms | 252 ms | 1.25 times |
| With five default fetches each: CPU per push | 15.8 ms | 20.5 ms | |

A default fetch was then shown only 64 tags; see [Listings](#listings). Sizes and memory meet their aims. That run's host was crowded, so its waits say little: in two
earlier runs the push p99 at 10,000 branches was 16 and 20 ms. Those two gave 82 and 164 ms at 3 million, with a node at up to
2.5 GiB, but both predate the fix of a backlog of hints that making the branches left behind. What still grows with branches is
mostly the garbage collector, which walks etcd's index, at about half a core over the nine nodes.

So we took the waits again at `e4c98ef`, on nine separate machines of four cores, three runs of 14 s at each size, the small
size first (`coppice bench URL... --rate 400 --users 1000 --trunk 400 --no-tags`, with `--fetches 0` and `5`). Nothing missed.

| p99, ms | 10,000 branches | 3 million | Ratio of medians |
|---|---|---|---|
| Pushes alone | 39.6, 38.5, 37.3 | 40.0, 40.8, 40.4 | 1.05 |
| Pushes, with five fetches each | 52.4, 46.5, 45.1 | 60.8, 73.4, 76.4 | **1.58** |
| Those fetches | 35.9, 39.6, 36.2 | 50.8, 67.8, 55.6 | **1.54** |

Pushes alone meet the aim. With fetches the medians are within 1.1 times, and the tails miss it.

Allow one shard for each million refs. With all 3 million in one shard, a node reached 3.5 GiB.

## Listings

    scripts/bench listing

builds a repository of 5,000 people's branches, 2,000 release tags and 3 million agents' branches. It prints the server's CPU
for a push and for each kind of fetch, and the push p99 with and without 200 plain fetches a second. To compare with an older
release, set `COPPICE` to its binary.

Nine nodes in three shards shared a quiet machine of 32 cores with the generator. `644e086` and `418414d` ran in turn, three times
each, with 300,000 agents' branches. Each load lasted 6 s, and every run is shown. Nothing missed, and no answer was wrong.

    BRANCHES=300000 SECONDS_EACH=6 RATE=1500 SERVER='dev --nodes 9' scripts/bench listing --warmup 2s

| Server CPU, ms | Before | Now | Aim |
|---|---|---|---|
| A push, at 500 a second | 13.5, 12.9\*, 12.3 | 13.1, 14.7\*, 13.2 | as before |
| A fetch by name, with `--no-tags` | 2.1, 2.5\*, 2.2 | 2.1, 2.3\*, 2.1 | as before |
| The same with its tags: 7 KB of them before, 223 KB now | 2.5, 2.6\*, 2.4 | 2.6, 1.5\*, 2.4 | 1.5 times that |
| A plain fetch with nothing new: 65 refs before, 7,000 now | 1.5, 1.6\*, 1.2 | 2.6, 2.9\*, 2.6 | 5 |
| The same beside only 20,000 agents' branches | 1.8, 2.0\*, 1.7 | 2.4, 2.7\*, 2.6 | no less |

| Push p99, ms | Before | Now |
|---|---|---|
| 1,500 pushes a second, alone → beside 200 plain fetches a second | 32 → 26, 49 → 63\*, 22 → 23 | 23 → 22, **30 → 49**\*, 22 → 25 |
| The same again, later in each run | 27 → 23, 99 → 69\*, 24 → 21 | 28 → 26, 32 → 39\*, 34 → 32 |
| 500 pushes a second, each with five fetches by name, `--no-tags` | 19, 19\*, 18 | 17, 26\*, 17 |
| The same with their tags | 30, 40\*, 20 | 35, **299**\*, 45 |

\* The host kept the machine's cores waiting for about 200 s in all; in the other runs, for 2 to 31 s.

A fetch's CPU is the difference between two loads, so it is noisy: the 1.5 ms is no gain. A push's includes its part of the nodes'
background work and of trunk's traffic, and is 9 ms at 1,500 a second. By medians a push costs 3% more than before, which is within the
range of the runs. Tags cost a fetch 1.2 and 1.3 times in the two undisturbed runs. Plain fetches leave the push p99 within our aim of 1.25 times
in five pairs of six, and **miss it once, at 1.7**. Beside 2,500 fetches a second that take all the tags, **the push p99 is worse than it was**.
The generator, on the same cores, then reads 30 times as much listing; we have not separated that from the server's part.

**With all 3 million agents' branches** we ran `3fa55c2` once, by the same command without `BRANCHES`. They were made at 41,000 a second.
**The load that came straight after that failed:** 2,048 operations missed and next to no push succeeded, while the nodes used 23 cores and
the largest had 2.0 GiB. We have not found out why. Nothing missed in the eight loads that followed, and no answer was wrong.

| One run | 3 million agents' branches | Aim |
|---|---|---|
| CPU of a push, at 500 and at 1,500 a second | 15.4 and 10.2 ms | |
| CPU of a fetch by name, with `--no-tags` and with its tags | 2.5 and 2.2 ms | 1.5 times |
| CPU of a plain fetch | about 4.5 ms, against 2.8 beside 20,000 | 5 ms, and no growth: **not shown** |
| Push p99, alone → beside 200 plain fetches a second | 35 → 36 ms, and 34 → 57 | 1.25 times: **missed** once, at 1.7 |
| Push p99 at 500 a second: alone, with fetches by name, and with their tags too | 372, 19 and 168 ms | |

The failed load was the plain fetch's baseline, so we took the next load of pushes alone instead. The 4.5 ms may include work left over from
making the branches.

### Why that load failed

Most likely it was a hang, [which has since been fixed](bugs/catch-up-begun-for-ever.md). No node had listed refs while the branches were made. So each of
the nine then had each of three shards read a million writes from its log. Those 27 calls, of one core each, would account for the 23 cores. We did not repeat the whole run.
These smaller ones had one shard, and a share of six cores of a machine whose load was 130 to 300.

| Run | Revisions that the writes took | What followed |
|---|---|---|
| `3fa55c2`, three nodes, a million branches | 10,000 | No push or fetch ended in the first second. The leader spent 1.6 s of CPU on three catch-ups. Nothing missed. |
| The store alone, nine callers, half a million writes | under 16,384 | All were answered in 4 s. Just before, with the fix and straight after the writes, that took 13.5 s. |
| The same, a million writes | under 16,384 | **No caller was answered in 24 s.** With the fix, all were in 1.6 s. |
| Whole clusters of three and nine nodes, half a million to a million branches, four times | 19,000 to 46,000 | Past 16,384 revisions a node scans, and does not catch up. Three loads missed nothing. One missed 69 operations, while the nodes got under one core. |

## Attacks

    GOMAXPROCS=8 go test ./test/attacks -run xx -bench Attacks -benchtime 1x

One bystander pushes for 10 s alone, and then for 10 s while one token floods three nodes with [an attack](../docs/threat-model.md). The nodes and the
test had eight threads each on a quiet machine of 32 cores, and shared its disk. The attacker and the bystander are one process.
Two runs, at `3fa55c2`; we ran out of time before the second reached the end of `large-deltas`.
The time to stop is counted from the attacker's leaving, in steps of 0.2 s.

| Attack | p99 alone, ms | Attacked | Ratio (aim: 2) | Largest node, MiB (aim: 2,048) | Seconds to stop (aim: 1) |
|---|---|---|---|---|---|
| `wide-landings` | 8.4; 9.3 | 60.9; 24.9 | **7.23**; **2.69** | 1,066; 1,035 | 0; 0 |
| `stalled-on-large-files` | 8.4; 9.5 | 58.7; 94.2 | **6.95**; **9.95** | 802; 759 | 0; 0 |
| `made-up-ids` | 9.2; 10.1 | 59.3; 56.6 | **6.42**; **5.62** | 1,323; 1,320 | 0.8; **1.01** |
| `stored-landings` | 8.4; 10.0 | 49.5; 77.0 | **5.89**; **7.71** | 1,365; 1,548 | 0; 0 |
| `mass-pushes` | 8.6; 9.4 | 45.7; 52.4 | **5.31**; **5.58** | 1,104; 1,060 | 0.6; **1.2** |
| `deep-names` | 8.7; 9.4 | 37.0; 40.8 | **4.28**; **4.34** | 634; 588 | 0.2; 0.2 |
| `huge-messages` | 8.4; 10.4 | 30.8; 35.2 | **3.68**; **3.37** | 535; 546 | 0.2; 0.2 |
| `large-deltas` | 8.3 | 24.5 | **2.93** | 575 | 0.2 |
| `wide-merges` | 9.1; 9.8 | 22.2; 23.4 | **2.43**; **2.39** | 866; 881 | 0; 0 |
| `delta-bomb` | 9.3; 10.7 | 21.5; 26.0 | **2.31**; **2.43** | 567; 555 | 0; 0 |
| `endless-wants` | 10.0; 11.0 | 22.3; 17.4 | **2.24**; 1.58 | 995; 991 | 0.4; 0.4 |
| `repeated-parent` | 9.3; 10.2 | 19.3; 19.0 | **2.09**; 1.87 | 530; 593 | 0; 0 |
| `many-refs` | 9.5; 10.2 | 19.4; 19.9 | **2.03**; 1.95 | 318; 312 | 0; 0.2 |
| `exponential-merge` | 9.0; 10.4 | 17.6; 19.4 | 1.96; 1.86 | 365; 349 | 0; 0 |
| `deepen-not` | 9.7; 10.7 | 17.5; 18.3 | 1.81; 1.71 | 247; 238 | 0; 0 |
| `tag-chains` | 8.2; 10.8 | 11.1; 20.0 | 1.36; 1.85 | 274; 264 | 0; 0 |
| `deep-trees` | 8.4; 10.2 | 11.2; 15.6 | 1.33; 1.54 | 207; 202 | 0; 0 |
| `endless-packs` | 9.6; 11.7 | 12.6; 12.0 | 1.30; 1.03 | 1,122; 1,119 | 0.2; 0 |
| `stalled-readers` | 8.8; 9.6 | 10.9; 12.1 | 1.23; 1.26 | 267; 257 | 0; 0 |
| `many-prefixes` | 9.4; 9.9 | 11.1; 13.3 | 1.19; 1.35 | 576; 615 | **2.0**; **1.8** |
| `reused-folders` | 10.2; 10.7 | 10.2; 11.0 | 1.00; 1.03 | 181; 163 | 0; 0 |
| `endless-updates` | 9.8; 10.2 | 9.4; 11.2 | 0.96; 1.10 | 481; 448 | 0.4; 0.4 |

Every push of the bystander's succeeded, and no node passed 1,548 MiB. **Ten attacks of 22 miss the aim for the p99 in every run,** by up to
ten times the wait alone, or 94 ms, and three more miss it narrowly in one. **One misses the aim for stopping in both runs,** and two more in one.

It ran once more at `7a52c9b`, after the fixes. This time the nodes and the test shared 8 cores of a busy machine, and their folders were in memory, so the waits cannot be compared with those above.

| Attack | p99 alone, ms | Attacked | Ratio (aim: 2) | Largest node, MiB (aim: 2,048) | Seconds to stop (aim: 1) |
|---|---|---|---|---|---|
| `made-up-ids` | 9.4 | 116.2 | **12.34** | 913 | 0.8 |
| `mass-pushes` | 9.3 | 74.3 | **8.01** | 1,742 | 0.2 |
| `stalled-on-large-files` | 13.9 | 106.8 | **7.67** | 735 | 0.4 |
| `deep-names` | 9.2 | 70.1 | **7.66** | 1,204 | 0.2 |
| `stored-landings` | 9.4 | 63.8 | **6.81** | 989 | 0 |
| `tag-chains` | 10.1 | 57.1 | **5.64** | 563 | 0 |
| `wide-merges` | 8.8 | 47.0 | **5.35** | 1,551 | 0.2 |
| `deepen-not` | 9.8 | 47.7 | **4.89** | 365 | 0 |
| `huge-messages` | 10.1 | 40.6 | **4.01** | 545 | 0.2 |
| `wide-landings` | 10.9 | 36.9 | **3.39** | 908 | 0.2 |
| `large-deltas` | 10.3 | 27.9 | **2.72** | 622 | 0 |
| `repeated-parent` | 8.3 | 20.2 | **2.43** | 597 | 0 |
| `delta-bomb` | 10.6 | 22.7 | **2.15** | 683 | 0 |
| `many-refs` | 10.3 | 18.5 | 1.80 | 660 | 0 |
| `endless-wants` | 8.5 | 15.0 | 1.76 | 806 | 0.6 |
| `stalled-readers` | 9.4 | 13.7 | 1.46 | 533 | 0 |
| `exponential-merge` | 10.0 | 12.5 | 1.25 | 1,576 | 0 |
| `reused-folders` | 9.9 | 10.6 | 1.07 | 217 | 0 |
| `deep-trees` | 10.0 | 10.4 | 1.04 | 357 | 0 |
| `endless-updates` | 8.6 | 8.8 | 1.03 | 808 | 0.4 |
| `many-prefixes` | 8.3 | 7.6 | 0.92 | 1,443 | 0.4 |
| `endless-packs` | 13.0 | 10.5 | 0.81 | 1,488 | 0.2 |

## A long line

One trunk, pushed to a commit at a time (about 1 KiB each) through the real push and merge code, with stores in memory,
on a busy machine. Packs and blocks are what a gateway with nothing cached reads to plan a fetch; the time is a warm plan's.

    go test ./internal/service/fetch -run xx -bench LongLine -v

| Pushes | Packs (most ever) | Writes per byte | 1 behind | 1,000 behind | Everything |
|---|---|---|---|---|---|
| 1,000 | 8 (15) | 4.4 | 2 packs, 2 blocks, 11 µs | | 8, 8, 13 µs |
| 30,000 | 13 (18) | 6.2 | 2, 2, 7 µs | 9, 12, 12 µs | 13, 13, 11 µs |
| 1,000,000 | 22 (31) | 7.7 | 2, 2, 7 µs | 9, 12, 9 µs | 22, 22, 10 µs |

Simulated with pushes of around 20 KiB, a million reach 42 packs at most and 6.8 writes per byte: see
[merging](merging.md). [Compressed cold history](cold-history.md) cloned in 3% fewer bytes than stock
Git's after `git repack -adf`, on one real history.

## Churn

Twenty minutes of creating, pushing, forcing and deleting at 1,000 pushes/s, with three nodes and the generator all on one
quiet machine of 8 cores, at `6d01773`. None of the 1.2 million pushes missed, 62 GB of packs were reclaimed, and
`coppice fsck` passed afterwards.

    SERVER='dev --grace 5s' scripts/bench churn --users 3000

| Minute | Disk: packs | Disk: refs | Memory | Stored per copy | Live | Holds | Overdue |
|---|---|---|---|---|---|---|---|
| 1 | 4,087 MiB | 329 MiB | 2,932 MiB | 701 MiB | 477 MiB | 1,216 | 6 |
| 5 | 5,294 | 690 | 3,923 | 989 | 724 | 1,282 | 21 |
| 10 | 6,124 | 811 | 4,334 | 1,005 | 742 | 1,209 | 0 |
| 15 | 5,746 | 811 | 4,548 | 1,082 | 804 | 1,232 | 5 |
| 20 | 5,870 | 812 | 4,611 | 1,145 | 834 | 1,222 | 16 |

Disk and memory are sums over the nodes. Live bytes rise because trunk grows. Stored bytes settle at **1.4 times** live,
and the rest is one grace period of churn, so a longer grace means more. Files on disk are 1.7 times stored bytes, which is
what Pebble had yet to compact; small packs have since moved to [segments](segments.md), where it is 1.8 times. Memory had slowed to 13 MiB a minute, and had not quite stopped.

**Memory levels off.** We ran that load again at `839d642`, from 1,000 users in six runs of 165 s against one cluster, on ten
cores of a crowded machine, and took a heap profile after each. Figures are in MiB, and the mean of three nodes.

| Minutes of load | 2.7 | 5.5 | 8.2 | 11 | 13.7 | 16.5 |
|---|---|---|---|---|---|---|
| Live heap | 342 | 393 | 435 | 436 | 440 | 440 |
| Resident, not files | 770 | 878 | 989 | 1,034 | 1,057 | 1,054 |
| Resident files, mostly etcd's database | 166 | 289 | 291 | 305 | 314 | 314 |

We found nothing unbounded. Caches fill, etcd gathers some minutes of history, and the collector lets the heap reach twice
what is live. The one thing still growing steadily was the index of the checkout cache as it then was, by 2 MiB a minute towards its bound
of 300 MiB; pushes to private branches no longer add to it. The first two runs missed 27 and 2,341 pushes, at a time when 200 other
nodes had taken the machine's load to 170. The other four missed none.

| The same at 600 pushes/s for 75 s, one run each | p50 | p99 | CPU per push |
|---|---|---|---|
| with workers | 6.9 ms | 20.1 ms | 6.65 ms |
| without (`COPPICE_ROLES=gateway,refs,packs`) | 7.1 ms | 26.6 ms | 6.53 ms |

With 3 million idle branches on that machine, the shard is surveyed about every three minutes. In the four minutes after
they were made, the three nodes used 0.3 cores between scans and 1.1 on average, etcd's own upkeep included. `coppice fsck`
took 160 s.

## Fetches

    git -C PATH repack -adfb && git -C PATH commit-graph write --reachable     or: coppice bench history PATH --objects N
    coppice import NAME PATH
    coppice bench fetches PATH --cluster .coppice/cluster.json --repo NAME

Both servers get the same request. Stock Git (2.39.5) serves a repacked copy with bitmaps, and is spared HTTP;
Coppice is charged for all that its nodes do meanwhile. The tip moves by a commit between runs, and a server is measured for
20 s of each kind, or two runs. The nodes are restarted first. The first run of each kind is kept apart from the others.
**The machine was crowded**, with a load of 50 to 170 on 32 cores, so trust the ratios more than the times, and CPU more than waits.
[The journal](large-histories.md) says what was slow at this size, and why.

**Git's own history:** 82,000 commits on trunk, 1,016 refs, 419,000 objects; three nodes, after workers had compressed it.
The import took 33 s into one node, and 66 s into three when the machine was busier. Times are in ms.

| Fetch | CPU | Git's | Bytes | Of Git's | First wait | Git's | Median wait | Git's |
|---|---|---|---|---|---|---|---|---|
| 1 behind | 0.8 | 81 | 7.3 kB | 0.08 | 2.9 | 66 | 0.7 | 76 |
| 100 behind | 1.6 | 355 | 218 kB | 0.17 | 2.1 | 257 | 1.2 | 248 |
| 10,000 behind | 23 | 1,070 | 16.2 MB | 0.66 | 52 | 583 | 21 | 582 |
| `--depth=1` | 44 | 2,234 | 14.2 MB | 1.07 | 562 | 1,340 | 34 | 1,354 |
| `--depth=50`, after another restart | 5,960 | 11,478 | 50 MB | 1.22 | 5,333 | 5,526 | 2,536 | 6,265 |
| `--filter=blob:none` | 90 | 678 | 57 MB | 0.82 | 112 | 465 | 80 | 554 |
| clone | 365 | 938 | 127 MB | 0.89 | 306 | 806 | 311 | 757 |

The first `--depth=1` took 2.1 s of CPU to Git's 2.2, and the first `--depth=50` **14.5 s to Git's 11.8**. The largest node peaked at
880 MiB, and Git at 706. Bitmaps make Git's thin packs poor: in an earlier run with `pack.useBitmaps=false`, our bytes in the
first three rows were **1.31**, 0.88 and 0.89 of its. This table predates the tighter deflating of checkouts.

**A generated history** (`--objects 20100000`, with the generator of `4cb0fb6`, whose trees were regular): 2.2 million commits, 160,000 files, 20.1 million objects, 13.5 GiB as Git packs it.
One node with `--replicas 1` and the default cache of 192 MiB, on disk; Git's copy was in memory, and had a reverse index. The import
took 22 minutes and 45 of the node's CPU, with `--grace 10s`. The node's files were evicted from the page cache before the first row.

| Fetch | CPU | Git's | Bytes | Of Git's | First wait | Git's | Median wait | Git's |
|---|---|---|---|---|---|---|---|---|
| 1 behind | 0.6 | 360 | 6.4 kB | 1.00 | 9.8 | 250 | 0.7 | 356 |
| 100 behind | 2.5 | 328 | 639 kB | 1.01 | 7.1 | 380 | 2.4 | 318 |
| 10,000 behind | 183 | 2,157 | 65 MB | 1.01 | 248 | 2,092 | 165 | 1,973 |
| `--depth=1` | 1,390 | 158,154 | 402 MB | 0.96 | 85,594 | 97,931 | 1,335 | 103,274 |
| `--filter=blob:none` | 4,660 | 34,025 | 1,305 MB | 1.14 | 3,916 | 28,434 | 3,972 | 32,036 |
| clone, in an earlier run | 37,940 | 78,973 | 14,787 MB | 1.02 | 44,439 | 91,222 | 41,099 | 78,458 |

**The first `--depth=1` on a gateway is the weak spot:** 320 s of CPU from a cold disk and 202 s from a warm one, against Git's 134 to
157 s for every one. Git's `blob:none` varied from 12 to 34 s of CPU between runs, and ours from 3.6 to 4.7. The node peaked at 0.8 GiB while
serving, against Git's 13.8 GiB with its mapped pack, and at 1.6 GiB during the import. One push of 4.1 million objects, near the limit, takes a
node to 1.8 GiB; two at once would pass our aim of 2 GiB. Stock Git took a `blob:none` clone of this history, 11.1 million objects, with
`transfer.fsckObjects` on. We stopped the same check of a full clone before it had finished.

Pushes and small fetches on that node, when the machine was quiet (`coppice bench --repo NAME --users 200 --rate 100 --fetches 2
--trunk 0 --warmup 5s --duration 15s`). The last two columns are the node's own histograms of the push request and the fetch request.

| Repository | Push p50 | Push p99 | Fetch p50 | Fetch p99 | Node's push p99 | Node's fetch p99 |
|---|---|---|---|---|---|---|
| one commit, two runs | 7.0, 4.5 | 13.1, 10.3 | 2.4, 2.3 | 4.4, 4.1 | 7.8, 7.9 | 1.0, 1.0 |
| the generated one, two runs | 5.2, 5.1 | 16.5, 16.0 | 2.4, 2.5 | **10.5, 12.7** | 8.0, 9.1 | 1.0, 1.0 |
| the same, cold | 5.3 | 56 | 2.3 | 10.7 | | |

Our aim is 1.5 times, warm. The node's own tails are within 1.2 times. As the generator sees them, pushes are at 1.4 times (1.3 and 1.6 run by run), and
**fetches miss, at 2.7 times**. The generator shares the node's cores, and on this history must decode one fetch in seven to check it. A build that
skipped that saw 7.7 ms; the rest is unexplained. For the cold run the generator was paused after its own clone, the node restarted and its files evicted
(`dd iflag=nocache`), and there was no warm-up. Its worst push took 85 ms.

**At 600 GB and a billion objects** the indexes are 52 GB, at 52 bytes an object, and none of it has to be in memory. Trunk is
at most 64 packs. Finding an object reads two or three 32 KiB blocks of each pack that is asked, newest first, so at worst
about 5 MB, and for recent history only the last few packs. A step down a chain of deltas reads about three blocks in all. Planning a clone, a
`blob:none` clone or an incremental fetch of one line reads a footer and a few rows of each pack that it touches, and holds two ranges for each.

## Agents in a monorepo

    scripts/bench monorepo --scale 0.01                   under a minute
    HISTORY=big.git scripts/bench monorepo                generates 500,000 files and 55,000 commits, and keeps them for the next run
    HISTORY=postgres.git scripts/bench monorepo --json    a real history: any bare repository, repacked as above
    scripts/bench sandboxes                               pushes, alone and then beside `--starts 30 --pulls 60`

Real Git clients start, pull and push from shallow and partial clones, against a fresh cluster and against stock Git. These are the server's
seconds of CPU, from one run on a crowded machine. Each clone has as many objects as Git's, and at most 3% more bytes.

| | A gateway's first | After a restart | Warm | Stock Git |
|---|---|---|---|---|
| Depth-1 blobless clone, 500,000 files | **4.4** | 0.09 | 0.06 | 0.9 |
| Depth-1 clone | **15** | 0.73 | 0.83 | 4.4 |
| Sparse start, with its lazy fetch | | | 0.06 | 0.8 |
| Treeless clone | **0.26** | **0.23** | 0.09 | 0.12 |
| Depth-1 blobless clone, 3 million files | 8.1 | 0.47 | 0.49 | 6.1 |
| Depth-1 clone, 3 million files, in under 700 MiB | 43 | 4.3 | 4.6 | 37 |

Bold is over twice stock Git's. One node served 51 sparse starts a second on about 3 cores, with trunk moving 400 times a minute
([the journal](shallow-checkouts.md) has these runs). A start or a pull costs Git itself 3 to 4 s of CPU, so with `--simulate` the generator sends
the same requests without it.

A plain fetch costs the server these bytes and seconds of CPU. The machine was crowded here too. Coppice's and Git's figures are medians
of three runs, and those of `644e086` are from one. Every fetch has as many objects and lazy fetches as Git's.

| | `644e086` | Now | Stock Git |
|---|---|---|---|
| Blobless, 10 commits behind | 21.5 MB, 2.3 s | 9.9 kB, 0.01 s | 31 kB, 0.03 s |
| Blobless, 4,000 behind | 170 MB, 11.4 s | 5.7 MB, 0.04 s | 6.3 MB, 0.19 s |
| Sparse pull with its lazy fetch, 4,000 behind | 170 MB, 6.2 s | 5.7 MB, 0.10 s | 6.4 MB, 0.93 s |
| Depth-1, 4,000 behind | 7.4 MB, 2.0 s | 7.4 MB, 0.05 s | 7.8 MB, 1.7 s |
| Depth-1, 17,000 behind | 328 MB, 1.2 s | 31 MB, 0.32 s | 29 MB, 6.2 s |
| Depth-1, a renamed folder | 49 MB, 2.9 s | 1.3 kB, 0.01 s or less | 1.3 kB, 0.03 s |

One node served 60 sparse clones a second, each 4,000 behind, on 3.4 cores, not counting their lazy fetches.
[The journal](partial-and-shallow-pulls.md) has that run, and the histories of Git and PostgreSQL.

A push from a stale clone [uploads only its change](uploads.md), whichever tokens it used. Changes land in a
[folder of 50,000 entries](wide-folders.md) at 2,000 to 2,600 a minute, also from clients that send its tree whole.
[The journal](monorepo-baseline.md) has the starting point of every case.

## Few user names

When hundreds of branches are pushed under each name, every advertisement reads 128 refs. The fault checker's load is of
that kind (`faultcheck load --rate 2000`, with `--grace 3s`), and has 0.8 listings and 0.6 fetches to a push besides. All of
it costs 5.7 ms of CPU a push on three nodes, and 7.8 on six: medians of three runs at `d8c44b1`, on one machine of 32
cores. [journal/full-views.md](full-views.md) has the ranges, and where the time goes.

## What the ref log costs

Of the features for operators, only the ref log adds work to every push besides counters: some bytes in the swap that the
push makes anyway, and under a tenth of a call. Each row is ten runs, in turn with ten that had no log and no streams, on a machine
of 32 cores that ran nothing else. The figures are medians, and [the journal](ref-log.md) has every run.

    SERVER='dev --grace 5s' scripts/bench FIGURE --rate 1000 --warmup 10s --duration 45s
    RETENTION=0s SERVER='dev --grace 5s' scripts/bench ref-log --rate 1000 --warmup 10s --duration 45s

| Figure | CPU per push | p99 |
|---|---|---|
| `ref-log` | +1.9%: 6.58 ms against 6.46 | +2.3%: 26.7 ms (23 to 42) against 26.1 (21 to 38) |
| `watched`: the log, 103 event streams, and scraping | +3.2%: 6.64 ms against 6.44 | -3.8%: 26.4 ms (24 to 52) against 27.4 (24 to 48) |

Our aim is 5% of each, and the medians meet it. Runs of the same thing differ by more than that, mostly as the host
is more or less crowded. A push costs twice the CPU here that it does at 3,000 pushes/s, where more share each batch.

Event streams cost only while they are open: at 1,000 pushes/s, 0.7% of the nodes' CPU profile for 100 on quiet prefixes, 4.1%
for 1,000, and 2.4% for ten that each take every update ([one run each](sharing-watches.md)). So more than about ten of the last kind, with the log, pass 5%.

## Growing under load

Four nodes join three that take 1,000 pushes/s into 100,000 branches. A second shard is founded and takes half the slots,
and then one of its members is removed with `coppice node remove`. All of it, and the generator, had ten cores of a machine
whose load was about 60. Three runs, at `d5b1696`:

    SERVER='dev --grace 5s' scripts/bench growth

| From joining to even shards | Removal | Longest freeze of slots | Pushes failed, of 50,000 | p99 | Longest wait |
|---|---|---|---|---|---|
| 5 s | 8 s | 31 ms | 0 | 57 ms | 134 ms |
| 7 s | 9 s | 57 ms | 0 | 81 ms | 185 ms |
| 7 s | 8 s | 18 ms | 0 | 215 ms | 364 ms |

**The aim of no failed push and no pause of 1 s is met.** Of two earlier runs, one had a longest wait of 0.5 s. The other, while
small packs were still kept in Pebble, had one of 1.1 s, two seconds after the last move; we did not find out why.

## From 200 nodes to 1,000

Each node is a process with `GOMAXPROCS=2`, on one crowded machine, with its folder in memory. The load is 300 pushes and 300
fetches a second, spread over every node. The servers ran at `nice 3`, so that they could not starve the generator, on ten cores,
or twenty for 200 nodes. One run each, at `4b05fd6`:

    SERVER='dev --nodes 200 --cache-memory 32' scripts/bench nodes

| | 25 nodes | 75 | 200 | 1,000, by arithmetic |
|---|---|---|---|---|
| Idle CPU, % of a core: median | 2.6 | 2.5 | 2.7 | 3 |
| Idle sockets: median | 37 | 43 | 46 | 50 |
| Sockets under load: median, largest | 82, 110 | 186, 257 | 484, 681 | 2,300, 3,300 |
| Memory under load, MiB: median, largest | 172, 253 | 142, 219 | 148, 236 | 350, 550 |
| The catalog group's leader, idle: polls a second | 5 | 14 | 42 | 200 |
| and % of a core | 4.7 | 4.9 | 4.4 | 13 |
| Push p50 and p99, ms | 6, 26 | 11, 127 | 8, 77 | |
| Pushes missed, of 7,500 | 0 | 0 | 0 | |

- **Idle CPU** is mostly a shard's Raft, and shards stop at 64, so most of 1,000 nodes have none. What grows is finding who has
  each duty: 65 rankings of 30 µs every two seconds, or 0.1%.
- **Sockets** under load grow by 2.3 for each node, since a gateway calls every other and is called by it. They are capped: a
  node keeps 1,024 peers and drops the idlest, and closes a connection unused for 30 minutes, or one if it is for large messages.
  [The journal](who-calls-whom.md) says why calls are not relayed instead.
- **Memory.** Both ends of a connection hold 114 KiB together. The 1,800 more sockets of a median node are 100 MiB, and
  200 with the collector's margin. `--cache-memory` and a shard's records come on top.
- **The catalog group** gets one poll from each node every five seconds, and no push reaches it. Going from 5 polls a second to 42 was lost in
  noise of half a percent, so 200 cost under 3%. Planning for 1,000 nodes takes its leader 47 ms a second (`go test -bench Steer
  ./internal/cluster/catalog`).
- **Surveys** ask the nodes that hold a shard's packs and 16 others, whatever the size of the cluster.

A cold start is the weak point: every node shakes hands with every other, at 2 ms a pair. Sent 500 pushes a second at once, 200
cold nodes and the generator on ten cores missed three quarters of them. So the figure begins with 25 s at 50 a second, in which 200
nodes missed 3. On machines of their own, 1,000 nodes would each spend about 2 s of CPU on it.

### Why the cold start failed

Those handshakes are 80 s of CPU, on ten cores of which idle nodes took five. So they could not end within their timeout of 3 s, and each that timed out was begun again.
That is a hang, and not only slowness: 70 clients and 70 servers on half a core made 116 of their 4,900 connections in 72 s, while 30 of each made all 900 at the first try.
[It has since been fixed](bugs/handshakes-collapse.md). We did not repeat the run of 200 nodes, whose load would still have been too much for ten cores.

## Round trips and calls between nodes

    scripts/bench trips                          NODES='3 27', DELAY=20 ms, SECONDS_EACH=20
    scripts/bench calls                          24 nodes, RATE=3000, BRANCHES=100000
    COPPICE=older/coppice scripts/bench trips    the same generator, against another release

`trips` adds 20 ms to the round trip of every link between nodes, and divides the rise in the median wait by 20. The client's own
trips are not counted, and time spent waiting behind another request's trip is. `calls` divides what the nodes served by the pushes
made, each with five default fetches. For either, `TAGS=2000` adds listed tags. [The journal](counting-trips.md) has the
method and the first figures. `TestCallsOfAPushAndAFetch` pins the calls of one push and one fetch.

## A slow machine

**Beside a slow or killed machine, pushes through the others no longer fail, and none waited over 1 s. The aim of a p99 within 1.5 times after 3 s
is missed in two to five cases of ten.** One generator's results are left out of the last run; see below.

Nine virtual machines of 8 cores, with 60,000 branches, took 3,000 pushes/s with two fetches each, and 400 landings a minute. With five fetches
they were near their limit when healthy. Each of three generators ran:

    coppice bench URL... --rate 1000 --users 15000 --fetches 2 --trunk 0 --queue 133 --duration 215s

Each fault lasted 8 s, on one machine, and was played once in each run. Only pushes that were sent to the other eight count, so the generator was changed to
log each push. A cell gives the longest wait, and then the p99 before the fault and from its 3rd second on, all in ms. Bold misses an aim.

| Fault | On a | `644e086` | `5aecf62` | `04157ff`, on crowded hosts |
|---|---|---|---|---|
| A disk of 100 operations a second | leader | **4,837**; 53, **11,030 failed** | 594; 117, 59 | 807; 285, 370 |
| | follower | **5,240**; 41, **8,471 failed** | 374; 51, 73 | 372; 250, 184 |
| 64 busy loops | leader | 772; 46, **158** | 419; 56, **245** | 183; 85, 88 |
| | follower | 869; 60, **385** | 373; 50, **230** (it still led) | 181; 64, 75 |
| 40 ms of delay | leader | 834; 69, **557** | 264; 34, **53** | 427; 251, 205 |
| | follower | 305; 98, **154** | 242; 35, 50 | 360; 165, 164 |
| 5% loss | leader | 630; 90, **341, and 2 failed** | 323; 40, 46 | 735; 78, **267** |
| | follower | 270; 51, **106** | 222; 135, 99 | 258; 64, 82 (it still led) |
| A kill | leader | 384; 60, **114** | 965; 55, **102** | 352; 139, 186 |
| | follower | 233; 51, **95** | 249; 62, **115** | 656; 99, **171** |

- The first two columns are from the same machines. `5aecf62` did not yet notice a starved CPU. At `e634a66`, which does, those machines gave
  243; 100, 83 for the leader and 174; 63, **98** for the follower.
- In the last column the hosts took up to 16% of two generators' CPU, and up to 44% of the third's. That one fell behind, timed out on thousands of its own
  pushes, and was killed after about a minute. **Its pushes are left out,** and the load was about 2,000 a second from the fourth fault played, which was the follower's disk.
  The p99 before a fault is so uneven there that its ratios mean little.
- In that run the lossy leader kept the lead, because one of its two followers still judged the other slow.
- A machine that is avoided or dead leaves its shard's work to two others, which is the likely reason that p99 stays up after a kill.

[The journal](slow-machines.md) says what was tried.

## On separate machines

Virtual machines of two cores and 8 GiB, in three zones, with every role and `--grace 30s --cache-memory 1024`, at `7a44405`. Each
generator has eight cores, and serves 9 to 12 of them. Their network is a tunnel that runs on the same cores, with a round trip of 1 to 4 ms.
A machine is full when its cores are about 75% busy, and the machines differ in speed by up to a factor of two.
[The journal](scaling-out.md) says where the time goes.

    coppice bench URL... --clients 32×M/G --users 400×M/G --fetches 0 --trunk 0 --queue 400/G --warmup 15s --duration 20s

for M machines, on each of G generators.

![Pushes a second against machines](scaling.svg)

| Machines | Pushes/s at saturation | Of linear from 9 | Coppice's CPU per push | Missed |
|---|---|---|---|---|
| 9, three clusters | 1,610, 1,666, 1,884 | | 3.2, 3.0, 2.9 ms | 0 |
| 27, one run | 4,200 | 84% | 3.5 ms | 0 |
| 72, one run | 10,001 | 75% | 4.2 ms | 29 |
| 213, two runs | 20,220, and 20,843\* | 51% | 6.4, 6.5 ms | 789 of 405,785, and 18,246\* |

\* We stopped the servers before some generators had finished, so this run only bears the first out.

**We reach 20,000 pushes/s, and miss 80% of linear** past 27 machines. At saturation the p99 is 0.5 to 1.9 s. The misses are
refusals for overload, and branches left out of an advertisement because their shard or view was slow. The older curve is from
another day's machines, with half as many clients. On one set of 36, in one run each, the change gave about 1.3 times the pushes.

### The whole target

144 machines and 12 generators; about 3 million branches, 96,000 tags and 45,000 users. The history was 1.6 million pushes, mostly on
branches: 45 GB as they were pushed, and 52 GB as stored three minutes into the run. One run of 620 s, with 204 stock Git clients, on each generator:

    coppice bench URL... --rate 250 --users 3750 --fetches 5 --trunk 0 --queue 33.3 --git 17 --warmup 20s --duration 620s

| | A second | p50, ms | p90 | p99 | Missed |
|---|---|---|---|---|---|
| pushes | 2,997 | 45 | 120 | **463** | 239 of 1,858,780 |
| fetches (none follows a deletion) | 13,934 | 22 | 63 | 379 | 271 of 8,639,728 |
| landings | 6.6 | 115 | 308 | 892 | 0 |
| stock `git push` | 202 | 120 | 387 | 816 | 14 of 125,327 |

![The p99 of each second, over the run](../docs/target.svg)

**The cluster holds the rate, and misses the aim of a p99 under 100 ms.** We know of no number of these machines that meets it for
ten minutes. No answer was wrong. Reclaiming kept pace, with 693 holds due at 200 s and 617 at 595 s, and no node passed 2 GiB. The median
machine was 48% busy, but the busiest were full, and the tail grew as the run went on. Most misses came at about 440 s, when one shard
did not answer for a few seconds; none of its members logged why, and one was among the fullest. At 608 s a machine was destroyed: the rate held, with 37
misses of any kind from 600 s on.

**With a bucket** we ran only an eighth of the target, at `29f1c4f`: 18 machines, 375,000 branches, 4 GB of history, 375 pushes/s with their
fetches, and all 400 landings a minute. Workers moved the history to one SeaweedFS machine in 45 s. The push p99 was 58 ms before (40 s, one
generator's figure), and 69 and 77 ms after (30 s, each generator's). Nothing missed.

## What correctness cost, in sum

The figures in the other sections predate the fixes of [the bugs in the journal](README.md#bugs), unless they say otherwise. `bd82da2`, from before those,
and `7a52c9b`, which has nearly all of them, ran in turn on three nodes and one quiet machine of 32 cores. The runs at saturation were of `92946e5`, just before that. No answer was wrong.

    NODES=3 SECONDS_EACH=6 scripts/bench trips
    scripts/bench peak --users 3000 --warmup 8s --duration 10s      a fetch is the difference that --fetches 10 --no-tags makes

| | Before | After | Aim |
|---|---|---|---|
| Round trips in series for a push | 3.2, 3.2, 3.2 | **4.5, 4.6, 4.8** | 4 |
| For a small fetch on one connection | 1.1, 1.1, 1.1 | **3.2, 3.1, 3.1** | 2.5 |
| For a fetch whose requests reach different nodes | 3.1, 3.2, 3.2 | 5.2, 5.2, 5.2 | |
| A small fetch at p50, with no delay on the links, ms | 6.6, 5.6, 5.8 | 9.5, 9.3, 9.4 | |
| CPU per push at saturation, ms | **4.49, 3.62, 3.36, 3.13** | **3.98, 3.63, 3.71, 3.83** | 2.3 |
| CPU per small fetch at saturation, ms | 0.63, 0.67, 0.74, 0.66 | 0.79, 0.73, 0.80, **0.85** | 0.8 |
| Pushes a second at saturation | 2,926, 4,353, 5,019, 5,210 | 3,010, 4,794, 4,718, 4,521 | |
| Pushes missed at saturation, with ten fetches to each | 0, 0, 0, 0 | **25**, 0, 0, 0 | |
| A push's advertisement, mean bytes | 810 to 860 | 2,750 to 2,790 | |

`a41bf27`, which has most of the later fixes, ran beside `bd82da2` in the same way. A push took 4.5 to 4.6 round trips, and a small fetch 3.1 to 3.2. CPU per push at saturation was
4.19, 3.75 and 3.70 ms, against 4.00, 3.49 and 3.32. No push was missed. CPU per fetch was not measured again, nor was the wait of a landing, which now
[includes a write to the index](bugs/resent-copy-forgets-landing.md).

A push now [waits for its index entries](bugs/ref-moves-without-index-entries.md) before its swap. A fetch by name
that follows tags [reads the tag seal again](bugs/reference-clone-loses-tags.md).
Those are the likely causes, but no fix was measured alone. The misses were refusals as overloaded, as were 1,864 fetches in the same run. Slower fetches would fill the queues
sooner, but that is not shown to be why. [The journal](performance-runs.md#what-the-fixes-cost) has the runs of earlier commits. Larger clusters have not been measured again.

On up to 16 shards a push is now [shown up to 1,000 listed refs](bugs/narrow-prune.md). With 900 tags its advertisement
has **63 KB**, where the aim is 16 KiB.

## The push, at bedbb9b

`644e086` and `bedbb9b` ran in turn on one quiet machine of 32 cores, three times each, under the same generator. Every run is shown, and no answer was wrong.

    SECONDS_EACH=6 scripts/bench trips
    scripts/bench peak --users 3000 --warmup 8s --duration 10s      a fetch is the difference that --fetches 10 --no-tags makes

| | `644e086` | `bedbb9b` | Aim |
|---|---|---|---|
| Round trips in series for a push, 27 nodes | 8.0, 8.3, 8.1 | 5.1, 5.1, 5.1 | 5.5 |
| The same, 3 nodes | 5.3, 5.2, 5.2 | 3.2, 3.3, 3.2 | 4 |
| For a small fetch, 27 nodes | 5.2, 5.2, 5.3 | 2.0, 2.0, 2.0 | 2.5 |
| The same, 3 nodes | 3.4, 3.4, 3.2 | 1.1, 1.1, 1.1 | 2.5 |
| For a fetch whose requests reach different nodes, of 27 | 5.1, 5.2, 5.2 | 4.0, 4.0, 4.1 | |
| CPU per push at saturation, ms | 3.98, 3.03, 3.16 | **3.73, 3.31, 3.15** | 2.3 |
| CPU per small fetch at saturation, ms | 0.68, 0.75, 0.73 | 0.61, 0.68, 0.67 | 0.8 |

With no delay on the links, a small fetch on three nodes has become slower: 5.8 ms at p50, where it took 4.0.

**The whole target** is 3,000 pushes a second with five fetches each, 3 million branches, 45,000 users and 400 landings a minute. We ran it on 24 machines of
four cores, whose network is a tunnel on those same cores. [The journal](whole-target.md) has the commands and every run.

| | Push p50, ms | p99 (aim: 100) | Pushes missed | Calls for a push and its fetches (aim: 22) |
|---|---|---|---|---|
| `644e086`, three runs of 40 s | 147, 238, 183 | 559, a miss, 1,191 | 0, 9,457, 737 | 27.0, 26.6, 26.6 |
| `9d6ae74`, in turn with those | 95, 127, 103 | **537, 630, 521** | 0 | **22.2, 22.4, 23.4** |
| `bedbb9b`, 30 minutes | 140 | **808**, and higher at the end than at the start | **194** of 5.4 million | **22.7** |
| `9d6ae74` on six cores each, 70 s | 48 | **171** | 0 | 20.6 |

We know of no size that meets the aim on this network, where an empty request has a p99 of 73 ms under that load. **With 2,000 listed tags, a third of the pushes missed**,
since every default fetch is then sent 223 kB. In a monorepo, 30 sparse starts and 60 pulls a second took 7 more cores, and raised the push p99 from 147 to 182 ms.

## The push at 2e77160f

These ran three times on one quiet machine of 32 cores, for 8 or 10 s after 5, and no answer was wrong. The two builds did not run in turn, and a first run meets untouched memory.

| `scripts/bench` | | `2f65cbc` | `2e77160f` | Aim |
|---|---|---|---|---|
| `latency --users 3000` | p99 at 3,000 a second, ms | 61, 39, 43 | 25, 24, 24 | |
| `peak --users 3000` | Pushes a second | 4,039, 4,695, 5,112 | 3,613, 5,460, 5,721 | |
| | p99, ms | 108, 96, 91 | 124, 73, 74 | |
| | CPU per push, ms | 4.02, 3.65, 3.39 | **3.66, 3.12, 2.99** | 2.0 |
| with `--fetches 10 --no-tags` | CPU per fetch, ms | 0.73, 0.76, 0.80 | **0.59, 0.55, 0.55**, at `abdc2abd` | 0.45 |
| `latency --rate 500 --users 2000 --fetches 5`, 12 nodes | CPU for a push and its fetches, ms | 22.6, 22.1, 23.4 | **17.1, 16.3, 16.5**, at `abdc2abd` | half |
