# The performance page, as of 3e603e48

The number that matters is the p99 wait for a whole push, advertisement included, with errors counted as misses. The second is CPU per push,
over all server processes and with their background work. [The page](../docs/performance.md) now cites only 0.4 and 0.5. These are the fuller tables that it had, where **bold marks an aim that we miss**.
Most runs are short. [The journal](performance-runs.md) has the earlier ones.

## Two loads on one machine

The *basic load* has users with one branch each, and a stranger for each fetch. Every figure in the later sections is of it. An [*ordinary day*](ordinary-day.md)
(`--ordinary`, over HTTPS) has users who own 67 branches each, CI under four names, reviewers and plain fetches. A *unit* is a push with the fetches that follow it.

Each cell has three runs on 32 cores, in turn, with one generator. No answer was wrong.
`48e27d9f` left some of the caller's own branches out of 4% of an ordinary day's listings, and `3e603e48` out of none.

| `scripts/bench unit`: twelve full nodes | | `48e27d9f` | `3e603e48` | Aim |
|---|---|---|---|---|
| The basic load | CPU, ms | 13.5, 10.4, 10.4 | **16.2, 15.5, 15.0** | 0.75 of `48e27d9f` |
| | Calls | 24.9, 24.1, 24.1 | **30.8, 30.5, 30.7** | 20 |
| | Packets between nodes | 64, 60, 61 | **69, 71, 71** | 45 |
| `LOAD=ordinary` | CPU, ms | 21.7, 22.5, 23.9 | **20.4, 21.7, 21.5** | 0.6 of `48e27d9f` |
| | Calls | 46.4, 46.7, 47.5 | **34.5, 33.9, 34.6** | half |
| | Packets between nodes | 109, 110, 113 | **62, 62, 62** | half |

`scripts/bench owned` counts the calls for a push alone. They should stay within 15%, whatever its caller owns and however many nodes there are. [These](rows.md) are from before names joined the rows, and are single runs on a busy machine,
after a warm-up of 25 s. Those of `48e27d9f` had one of 3 s, and it left out some of 500 branches.

| Branches each | 1 | 67 | 500 |
|---|---|---|---|
| 12 nodes: `48e27d9f`; with rows | 12.5; **24.9** | 30.3; 20.4 | 30.5; 21.1 |
| `NODES=48` | 16.3; not run | 80.4; **25.4** | 96.2; not run |

Three nodes of `48e27d9f` cannot carry the whole target beside the generator. Of 60,000 pushes in 20 s, so many miss that there is no p99. The aim is no miss, and 25 ms.

| `scripts/bench target` | Pushes missed | Fetches missed | Pushes a second |
|---|---|---|---|
| The basic load | **8,652, 5,783, 5,689** | **102,210, 77,384, 77,477** | 2,555, 2,684, 2,718 |
| `LOAD=ordinary` | **40,002, 38,775, 34,708** | **135,542, 105,272, 104,763** | 1,165, 1,061, 1,155 |

[A test](../test/load/costs_linux_test.go) guards both loads' calls and packets on twelve shards.

## The whole target

The target is 3,000 pushes a second with five fetches each, 3 million branches, 45,000 users and 400 landings a minute. We run it on 24 virtual machines, with
`--grace 30s --cache-memory 1024`. Their network is a tunnel on those same cores. The aim is a p99 within twice that of the *floor*, a server with no features, on four cores each. Each of six generators runs:

    coppice bench URL... --rate 500 --users 7500 --fetches 5 --trunk 0 --queue 66.7 --warmup 15s

| Push p50; p99, ms, in single runs of 15 to 40 s | The floor | `48e27d9f` | `9c09da80` |
|---|---|---|---|
| The whole target | 45; 108 | 112; **387** | 276; **866** |
| The same, just after the branches were made | | as above | 290; **1,111** |
| Half of it, `--rate 250` | | 42; 160 | 58; 168 |

Nothing missed in those. Four cores are full at the whole target, so **17% of pushes miss when a zone is lost**, though none that was acknowledged is lost.
[The journal](where-the-time-goes.md) has every run, and where the time goes.

| On one machine | Result | Aim |
|---|---|---|
| Round trips in series on 12 nodes: a push; a fetch (`NODES=12 scripts/bench trips`, [three runs](distance.md)) | **4.6 to 4.8; 4.2 to 4.3** | 4.5; 1.5 |

## The push

These ran three times in turn on one machine of 32 cores, for 15 s after 5, or on twelve nodes for 25 s after 10. None missed a request, and no answer was wrong.
The fixes since the release [cost twelve nodes 18% more CPU](cost-of-fixes.md).

| `scripts/bench` | | `065f5527` | `fceb1992` | Aim |
|---|---|---|---|---|
| `latency` | p99 at 3,000 a second, ms | 792, 23, 22 | 27, 25, 197 | |
| `peak` | Pushes a second | 3,826, 5,238, 4,504 | 4,388, 5,706, 4,407 | |
| | p99, ms | 178, 117, 131 | 166, 89, 137 | |
| | CPU per push, ms | 3.14, 2.98, 2.70 | **2.94, 2.98, 2.82** | 2.0 |
| `latency --rate 300 --users 2000 --fetches 10 --no-tags`, 12 nodes | CPU for a push and its fetches, ms | 21.7, 21.8, 21.9 | 25.8, 25.3, 26.9 | |

The other figures of this page are from before those fixes. The next ran likewise, for 8 s after 5. The host was busy at times, most of all in the old build's runs.
The rows from `leaders` on are of `2e77160f`, unless they say otherwise.

| `scripts/bench` | | `2f65cbc` | `81b7b8fd` | Aim |
|---|---|---|---|---|
| `peak --users 3000 --fetches 10 --no-tags` | CPU per fetch, ms | 0.76, 0.89, 0.89 | **0.50, 0.57**, 0.43 | 0.45 |
| `latency --rate 500 --users 2000 --fetches 5`, 12 nodes | CPU for a push and its fetches, ms | 22.6, 23.4, 23.1 | **14.8, 15.5, 13.3** | half |
| `leaders`: six nodes at half the target each | Longest push, ms: frozen | | 234, 232, 193 | 1,000 |
| | with a slow disk; killed | | 663, 676, 839; 131, 124, 173 | 1,000 |
| | Missed | | no push or fetch; **2 landings of 413** | 0 |
| `RATE=250 ways`, for 4 s | More CPU for a command, ms: HTTPS with ECDSA; SSH | | 0.5 to 0.7; 1.5 | |
| Three idle nodes, near `90291598` | Cores | 0.3 | 0.05 | 0.05 |

## Overload

Three nodes have a core each. Each cell has [three runs](the-gate.md). The first row is the latest. The others are of `f764fac7` or just before, on a host that was very busy, busy and quiet.

| `WAY` | `overload`: % of the peak at twice it | At five times | Push p99 there, s | `bystander`: p99 alone, ms | Beside a herd | Beside large pushes |
|---|---|---|---|---|---|---|
| `http` | 129, 129, 126 | 93, 91, 73 | 0.9, 1.2, 2.1 | 21 to 60 | 245, 314, 166 | 82, 62, 36 |
| `ecdsa` | 43, 120, 121 | 35, 106, 112 | 13, 1.5, 0.6 | 57, 28, 20 | 250, 423, 211 | 257, 532, 191 |
| `rsa` | 89, 113, 122 | 28, 105, 102 | 12, 0.4, 0.3 | 61, 41, 32 | 354, 327, 238 | 207, 379, 195 |
| `ssh` | 41, 110, 132 | 5, 95, 116 | 10, 3.4, 0.9 | 62, 41, 22 | 892, 824, 284 | 532, 231, 696 |
| Aim | 90 | 75 | 1 | | 3 times | 3 times |

## At full size

126 machines of two cores and 24 GB held 640 GB, 304 of them on trunk by merges, and 3.1 million branches with commits of their own.
The whole target ran through 12 gateways of eight cores, with default settings. This is [one run](full-size.md#the-second-run), of `6f6c2ce5`, and no answer was wrong.

| | Result | Aim |
|---|---|---|
| An empty history: push p99 | 102 ms | |
| Ten minutes, with a rescan of the index: misses; p99 | **7 of 1.8 million; 305 ms** | 0; 128 |
| Three minutes, with the gentler rescan of `0da9d037`, and a machine lost | 0; **149 ms** | the same |
| Largest node | 2.0 GiB | 4 |
| Packs on the fullest disk; the emptiest | 16.3; 14.4 GiB | within 20% |
| Repair of a lost machine, from its removal, with no load | 46 s | |
| Bare depth-1 clone of 49 MiB by stock Git: cold; warm | 3.5; 1.6 s | |
| Bare blobless clone of 79 MiB | 12.7; 4.1 s | |

## On many machines

216 machines of two cores ran as one cluster, and as 24 clusters of nine, at `9c09da80`. These are [single runs](scaling-out.md#fifth-round-with-rows-and-no-index). Each of 24 generators ran:

    coppice bench URL... --clients 576 --users 3600 --fetches 0 --trunk 0 --queue 16.7 --warmup 15s

| Machines | Pushes a second | Aim |
|---|---|---|
| 9, with `--queue 400` | 813 to 1,264 | |
| 216 | **16,500, or 63% of linear; 51 missed, and 25 were [shown an unread tip](scaling-out.md#fifth-round-with-rows-and-no-index)** | 30,000, and 80% |

## How figures are taken

    coppice bench --cluster .coppice/cluster.json --rate 1000     against `coppice dev`
    scripts/bench                                                 lists the figures, each one command
    SERVER='bench stock' scripts/bench small                      the same load on stock Git
    COPPICE=OLDER scripts/bench unit                              another build, under this one's generator
    scripts/bench trips                                           round trips in series; `calls` counts calls between nodes

`coppice bench` [acts as a crowd](load-generator.md) of unconfigured Git clients. Pushes fall due at random whatever the server does, and each is timed from
when it was due. Every push is new data (median 20 KiB, mean 28 KiB), and every answer is checked. Fsync, replication, authentication and workers are always on.
It unlists `agents/` and `codex/`, and stays within a few GiB however far it falls behind: past `--max-commands`, a command is a miss.
Allow 25 GB of disk a minute at 3,000 pushes/s. On several machines, run a generator on each with `--json`, and add the results up with `coppice bench merge`.

## Other figures

These were last measured at older commits. Each name links to its runs and conditions. A bare word is a figure of `scripts/bench`.

| Figure | Command | Result |
|---|---|---|
| [Stock Git](baseline.md) | `small-peak` | It takes 22 to 30 times the CPU. With 10,000 branches its peak is 59 pushes a second. |
| [The merge queue](performance-at-abdc2abd.md#on-one-machine) | `queue`, `checks` | 6,000 changes a minute all land, with a p99 of 52 ms. With checks of 60 s, 416 a minute land, at 1.07 runs each. |
| [Webhooks](webhooks.md#measured) | `webhooks` | 3,000 deliveries a second, for 11% to 13% more CPU. A dead receiver takes under 1%. |
| [Git without a clone](git-without-a-clone.md#cost) | by curl | Among 500,000 files a warm read takes 0.6 ms of CPU. A small commit takes 7 to 8, and its push 11 to 18. |
| [Three million branches](performance-at-abdc2abd.md#three-million-branches) | `branches` | An advertisement is 1.3 KB, and a node 1.8 GiB. With fetches, the p99 is **1.5 times** that at 10,000, against 1.25. |
| [Listings](performance-at-abdc2abd.md#listings) | `listing` | A plain fetch of 7,000 refs costs 2.6 ms of CPU. Beside 200 a second, the push p99 was within 1.25 times in **five pairs of six**. |
| [Attacks](performance-at-abdc2abd.md#attacks) | `go test ./test/attacks -run xx -bench Attacks -benchtime 1x` | No bystander's push fails, and no node passes 2 GiB. **13 attacks of 22 more than double the bystander's p99**, to 116 ms at most. |
| [Fetches](performance-at-abdc2abd.md#fetches) | `coppice bench fetches PATH` | On Git's own history, a clone costs 365 ms of CPU to Git's 938, and a fetch of one commit 0.8 to 81. **The first `--depth=50` costs 14.5 s to 11.8.** |
| [Cold reads](performance-at-abdc2abd.md#cold-reads) | `cold` | From a bucket, a push of ten files takes 0.4 s, a depth-1 clone of 47 MB 0.6 s, and 1,000 at once 33 s. A full clone gets 88% of 1 Gbit/s, but **37 to 49%** of 8, against half. |
| [A monorepo](performance-at-abdc2abd.md#agents-in-a-monorepo) | `monorepo` | With 500,000 files, a depth-1 fetch from 4,000 behind costs 0.05 s to Git's 1.7. A gateway's first treeless clone costs **0.26 s to 0.12**. |
| [Long runs](performance-at-abdc2abd.md#running-for-long-and-growing) | `churn`, `garbage` | Stored bytes settle at 1.4 times live. No push misses on disks that garbage would fill in six minutes. |
| [Growth](performance-runs.md#growing-under-load) | `growth` | Four nodes join and one leaves. No push fails, and the longest waits 364 ms. |
| [Recovery](recovery-under-load.md) | `recovery` | With a million branches at 70% of the peak, a restart is ready in **2.9 s**, against 2, and a blackout is healthy in 8.2 s. In its first 40 s a wipe hardly moved the p99, and **a removal raised it twelvefold.** |
| [Backups](backups.md#on-a-quiet-machine) | `backup`, `backup-bulk` | 300,000 branches take 13 s, a repeat 4 s and a restore 20 s, in 155 MiB. In one run, making 3 million and backing them up took under 13 minutes together, and a repeat 38.5 s in 144 MiB; their restore was not reached. **Two aims are missed:** push p99 meanwhile is 1.0 to 2.2 times the usual (aim: 1.25), and bulk goes at 1 GB/s, about 42% of the disk's speed (aim: half). |
| [Mending](mending.md) | `mend` | A lost pack of trunk with 20,000 branches on it takes 9 s from a backup, and 33 s from a clone, on a busy machine. |
| [Even disks](extents.md#on-twelve-nodes) | `disks` | Twelve disks stay within 10% of each other. |
| [Many repositories](catalog-at-scale.md#100000-repositories) | `go test -bench Additions ./internal/cluster/catalog` | A new repository or token allocates about as much among 100,000 as among 100. |
| [200 nodes](performance-runs.md#from-200-nodes-to-1000) | `nodes` | An idle node costs the same among 200 as among 25. |
| [The ref log](performance-runs.md#what-the-ref-log-costs) | `ref-log` | It adds 1.9% to a push's CPU. **Over ten streams of every update** pass the aim of 5%. |
