# The performance page, as of abdc2abd

[The page](../docs/performance.md) now gives one line for each result. These are the fuller tables that it had. [Earlier runs](performance-runs.md) have an entry of their own.

## The whole target

The target is 3,000 pushes a second with five fetches each, 3 million branches, 45,000 users and 400 landings a minute. We run it on 24 virtual machines of four cores, with
`--grace 30s --cache-memory 1024`. Their network is a tunnel on those same cores. The aim is a p99 within 1.5 times that of the *floor*, a server with no features. Each of six generators runs:

    coppice bench URL... --rate 500 --users 7500 --fetches 5 --trunk 0 --queue 66.7 --warmup 10s

| At `abdc2abd`, one run of 20 or 40 s | Pushes missed | Push p50, ms | p99 | The floor's p99 |
|---|---|---|---|---|
| The whole target | 0 | 372 | **2,038** | 176 |
| Half of it, `--rate 250` | 0 | 59 | **276** | 103 |

The machines are full at the whole target, and the p99 differs twofold between runs. [The journal](whole-target.md#after-one-call-and-one-round) has every run, and where the time goes.

| On one machine | Result | Aim |
|---|---|---|
| Round trips in series on 12 nodes: a push; a fetch (`NODES=12 scripts/bench trips`) | 4.1; **2.1** | 4.5; 1.5 |
| Calls between 12 nodes for a push and five fetches (`scripts/bench calls`) | **27 to 30** | 20 |

## The push

`2f65cbc` and `abdc2abd` ran in turn on one quiet machine of 32 cores, each with `--warmup 5s --duration 10s`. No push missed, and no answer was wrong.

| `scripts/bench` | | `2f65cbc` | `abdc2abd` | Aim |
|---|---|---|---|---|
| `latency --users 3000` | p99 at 3,000 a second, ms | 61, 39, 43 | 27, 31, 29 | |
| `peak --users 3000` | Pushes a second | 4,039, 4,695, 5,112 | 4,398, 4,916, 5,277 | |
| | p99, ms | 108, 96, 91 | **130, 110, 99** | |
| | CPU per push, ms | 4.02, 3.65, 3.39 | **3.39, 3.30, 3.18** | 2.0 |
| with `--fetches 10 --no-tags` | CPU per fetch, ms | 0.73, 0.76, 0.80 | **0.59, 0.55, 0.55** | 0.45 |
| `latency --rate 500 --users 2000 --fetches 5`, 12 nodes | p99, ms | 38, 38, 40 | 16, 15, 18 | |
| | CPU for a push and its fetches, ms | 22.6, 22.1, 23.4 | **17.1, 16.3, 16.5** | half |

## On one machine

Three nodes and the generator shared 32 cores ([all runs](performance-runs.md#on-one-machine)). At saturation with 10,000 branches, stock Git took
59 pushes/s, at 499 ms of CPU each ([commands](baseline.md)). `latency` and `peak` had `--users 3000 --warmup 5s --duration 10s`, or 4s and 8s at `d81454f`.

| `scripts/bench` | Commit | Result | Aim |
|---|---|---|---|
| `latency`, 3,000 pushes/s | `a78e918` | p50 9.5, 9.9 and **11.4** ms; p99 21, 22 and 27 ms. At `d4a8c9a`, **two runs of three missed** the p99 | 10 and 50 ms |
| `peak` | `d4a8c9a` | 3,786, 4,631 and 5,229 pushes/s | |
| `peak`, [CPU per push](wake-ups.md) | `d81454f` | **3.43, 2.95 and 3.04 ms**, which is no gain on `644e086` | 2.3 ms |
| `fetches`, CPU per fetch below saturation | `d81454f` | **0.89, 0.90 and 0.92 ms** | 0.8 ms |
| `small-peak` | `a78e918` | 22, 30 and 25 times less CPU than stock Git | 20 times |
| `overload --queue 1200`, on four cores | `e7c6ccb6` | **61% to 71%** of the peak succeed at 2.4 times it, and **28% to 55%** at six times ([why](cheap-requests.md#racers-and-overload)) | 90% at twice, 80% at five times |
| `storm`, 200 contending clients, on four cores | near `e7c6ccb6` | bystanders' p99 goes from **12 to 29 ms, 14 to 33 and 14 to 29** | 1.2 times |
| [`ways`](cheap-requests.md#the-ways-in) | near `da74e36a` | a command costs 0.5 ms more CPU by HTTPS with ECDSA, 1.35 with RSA, 0.75 by SSH, and at most 0.1 with a token for each user | |
| `queue`, 400 a minute | `5736377` or `5973669` | p99 23 ms, and **474 ms** on a crowded host | 250 ms |
| `queue`, 6,000 a minute | the same | all land; p99 52 ms | |
| `checks --minute 60s --minutes 9`, 430 changes a minute | near `3301d836` | 416 landings a minute at 1.07 runs each, and 418 with time ten times as fast. [One run each, on a crowded host](checked-queue.md#on-a-cluster) | 400, at under 1.5 |

## On separate machines

These are virtual machines of two cores, at `7a44405`. The journal has [the commands](performance-runs.md#on-separate-machines), and two plots.

| Machines | Pushes/s at saturation | Of linear from 9 (aim: 80%) | Pushes missed |
|---|---|---|---|
| 9 | 1,610, 1,666, 1,884 | | 0 |
| 27 | 4,200 | 84% | 0 |
| 72 | 10,001 | **75%** | 29 |
| 213 | 20,220 | **51%** | 789 of 405,785 |

Over 620 s and about 3 million branches, 144 of them held 2,997 pushes and 13,934 fetches a second. The push p50 was 45 ms and **the p99 was 463 ms,
against an aim of 100**; 239 of 1,858,780 pushes missed. With a bucket we ran only an eighth of that load, at `29f1c4f`, with a p99 of 69 and 77 ms.

## A slow machine

Nine machines of 8 cores took 3,000 pushes/s, and one at a time had a slow disk, busy cores, delay or packet loss, or was killed. Each of three generators ran:

    coppice bench URL... --rate 1000 --users 15000 --fetches 2 --trunk 0 --queue 133 --duration 215s

At `5aecf62` and `04157ff`, no push through the other eight failed, and none waited over 1 s. At `644e086`, a leader's slow disk had failed 11,030.
**The aim of a p99 within 1.5 times after 3 s is missed in two to five cases of ten.** The last run leaves out one generator, which its host starved.
The journal has [each case](performance-runs.md#a-slow-machine), and [faults.md](../docs/faults.md#failover) has the figures for failover.

## Three million branches

    SERVER='dev --nodes 9' scripts/bench branches --rate 300 --users 1000 --duration 40s
    coppice bench URL... --rate 400 --users 1000 --trunk 400 --no-tags --fetches 5      the waits, on nine machines at e4c98ef

| | 10,000 branches | 3 million | Aim |
|---|---|---|---|
| Largest push advertisement | 1,225 bytes | 1,276 bytes | 16 KiB |
| Largest node | 0.9 GiB | 1.8 GiB | 4 GiB |
| CPU per push: alone; with five fetches | 14.5; 14.9 ms | 16.7; **19.4** ms | 1.25 times |
| Push p99, alone, ms | 39.6, 38.5, 37.3 | 40.0, 40.8, 40.4 | 1.25 times |
| Push p99, with five fetches each | 52.4, 46.5, 45.1 | **60.8, 73.4, 76.4** | 1.25 times |
| The p99 of those fetches | 35.9, 39.6, 36.2 | **50.8, 67.8, 55.6** | 1.25 times |

## Listings

    BRANCHES=300000 SECONDS_EACH=6 RATE=1500 SERVER='dev --nodes 9' scripts/bench listing --warmup 2s

At `418414d`, a plain fetch that lists 7,000 refs cost 2.6, 2.9 and 2.6 ms of CPU, against an aim of 5. Beside 200 such fetches a second, the push p99 stayed within
1.25 times in five pairs of six, and **missed that once, at 1.7**. Beside 2,500 fetches a second that take all the tags, **the push p99 is worse than at `644e086`**.

With 3 million unlisted branches, in one run of `3fa55c2`, **the load that came straight after making them failed**, most likely by
[a hang that has since been fixed](bugs/catch-up-begun-for-ever.md). In the eight loads
that followed nothing failed, but **the push p99 missed once more, at 1.7**, and **it is not shown that a plain fetch's CPU stays level**
([all runs](performance-runs.md#listings)).

## Attacks

    GOMAXPROCS=8 go test ./test/attacks -run xx -bench Attacks -benchtime 1x

One bystander pushes while one token floods three nodes with each of 22 [attacks](../docs/threat-model.md). [The journal](performance-runs.md#attacks) has each attack.
The earlier two runs had a quiet machine of 32 cores. The later one had 8 cores of a busy machine, and its folders in memory. Every push of the bystander's succeeded.

| | `3fa55c2` | `7a52c9b` | Aim |
|---|---|---|---|
| The bystander's p99 | **Ten attacks miss in every run**, by up to ten times, or 94 ms | **13 miss**, by up to 12 times, or 116 ms | 2 times |
| Time to stop, once the attacker leaves | **`many-prefixes` takes 2.0 and 1.8 s** | 0.8 s at most | 1 s |
| Largest node | 1,548 MiB | 1,742 MiB | 2,048 MiB |

In between, [the heap grew](collector.md), and `mass-pushes` once took **3 s to stop**. A node can still [work on after a flood](bugs/work-after-leaving.md).

## Fetches

    coppice bench fetches PATH --cluster .coppice/cluster.json --repo NAME

These are the server's milliseconds of CPU, warm, with stock Git's in brackets. Git served a repacked copy with bitmaps. The machine was crowded, so trust the ratios more
than the times ([set-up and all figures](performance-runs.md#fetches)).

| Fetch | Git's own history, 419,000 objects | A generated one, 20.1 million objects |
|---|---|---|
| 1 behind | 0.8 (81) | 0.6 (360) |
| 10,000 behind | 23 (1,070) | 183 (2,157) |
| `--filter=blob:none` | 90 (678) | 4,660 (34,025) |
| clone | 365 (938) | 37,940 (78,973) |

- On Git's history, **the first `--depth=50` took 14.5 s of CPU to Git's 11.8**, and a fetch from 1 behind sent **1.31 times the bytes** of a Git without bitmaps.
- There the p99 of a small fetch was **2.7 times** that in a tiny repository, against an aim of 1.5. **Two of the largest pushes at once would pass our aim of 2 GiB** a node.

## Cold reads

    scripts/bench cold

Every node has just started, and 63 MiB of history is in a bucket 25 ms away. The gateway has four cores of a quiet machine, and the client drops its pack unread.
These are the ranges of three runs at `adf96029` ([the snapshot](snapshot.md), [long reads](long-reads.md)).

| Request | Result |
|---|---|
| Depth-1 clone of 47 MB | 0.60 to 0.66 s, and 0.35 s of CPU. Stock Git takes 0.8 s of CPU or more. |
| 1,000 of those at once | None fails, and all end in 32 to 34 s. Pushes beside them have a p99 of 12 to 85 ms. |
| Full clone of another history, of 671 MB | 463 to 483 MB/s, which is **41 to 49% of the link**, against an aim of half. |

## Agents in a monorepo

    HISTORY=big.git scripts/bench monorepo      generates 500,000 files and 55,000 commits; --scale 0.01 takes under a minute
    HISTORY=big.git scripts/bench no-clone      a read and a commit by the API, beside a push; not yet measured at this size

These are the server's bytes and seconds of CPU, on a crowded machine ([all figures](performance-runs.md#agents-in-a-monorepo); the runs of
[clones](shallow-checkouts.md) and of [pulls](partial-and-shallow-pulls.md)). Bold is over twice stock Git's.

| | Coppice | A gateway's first | Stock Git |
|---|---|---|---|
| Treeless clone | 0.09 s | **0.26 s**, and **0.23** after a restart | 0.12 s |
| Blobless fetch, 4,000 behind | 5.7 MB, 0.04 s | | 6.3 MB, 0.19 s |
| Depth-1 fetch, 4,000 behind | 7.4 MB, 0.05 s | | 7.8 MB, 1.7 s |

## Running for long, and growing

| Command | Commit | Result |
|---|---|---|
| [`SERVER='dev --grace 5s' scripts/bench churn --users 3000`](performance-runs.md#churn) | `6d01773` | In 20 minutes none of 1.2 million pushes missed. Stored bytes settle at 1.4 times live. At `839d642` the live heap levelled off at 440 MiB, and **two runs of six missed 27 and 2,341 pushes** on an overloaded host. |
| [`SERVER='dev --grace 5s' scripts/bench growth`](performance-runs.md#growing-under-load) | `d5b1696` | Four nodes join and one leaves. No push failed, and the longest waits were 134, 185 and 364 ms. An earlier run had **one of 1.1 s**, against an aim of 1. |
| [`scripts/bench recovery`](census.md) | `4534835` | With a million branches, the cluster is healthy 1.9 s after a join, 19 s after a wipe and 20 s after all nodes restart. **One restart takes 7.9 s**, against an aim of 5. |
| [`scripts/bench disks`](extents.md#on-twelve-nodes) | [see its entry](extents.md) | Twelve disks are within 10% of each other after 80 pushes to trunk, after one of 480 MiB, and after three nodes join. |
| [`scripts/bench garbage`](making-room.md#runs) | [see its entry](making-room.md) | With default settings, none of 25,016 pushes missed in 12 minutes, on disks that their garbage would fill in six. |
| [`SERVER='dev --nodes 200 --cache-memory 32' scripts/bench nodes`](performance-runs.md#from-200-nodes-to-1000) | `4b05fd6` | An idle node takes 2.7% of a core, as against 2.6% among 25. **Sent 500 pushes a second at once, 200 cold nodes missed three quarters.** Their handshakes [could collapse](bugs/handshakes-collapse.md), which has since been fixed. |
| [`scripts/bench ref-log`](performance-runs.md#what-the-ref-log-costs) | [see its entry](ref-log.md) | The ref log adds 1.9% to a push's CPU, against an aim of 5%. **More than about ten streams of every update** pass that aim. |
| [`go test ./internal/service/fetch -run xx -bench LongLine -v`](performance-runs.md#a-long-line) | | After a million pushes a line has 22 packs, and each byte was written 7.7 times. |
| [`faultcheck load --rate 2000`](performance-runs.md#few-user-names) | `d8c44b1` | With hundreds of branches under each user name, a push with its listings and fetches costs 5.7 ms of CPU on three nodes. |
