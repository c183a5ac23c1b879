# A shallow clone is served from a cache of entries and of the graph of trees

[A stored snapshot](snapshot.md) has since taken the place of the graph. The code is in `208f3e97`.

## Problem

Deltas point backward, so nearly every file of trunk's tip is stored as a delta that a `--depth=1` client cannot use.
Agents and CI start that way, and trunk moves between any two of them, so a cached response would never be used twice.

## First, a cache of entries

All figures are from Git's own history (82,000 commits), on three nodes of one busy machine, with
`coppice bench fetches git.git --only=--depth`: clones of eleven successive commits of trunk. Stock Git takes 2.4 s of CPU
for each.

| | CPU for each clone after the first | First clone's wait |
|---|---|---|
| Encode for every clone (`--checkout-disk 1`) | 5,423 ms | |
| Cache each encoded entry, on one goroutine (before 07bec77) | 59 ms | 2,665 ms |
| The same, with goroutines that encode ahead | 62 ms | 433 ms |

The plan was a snapshot for each tree, kept in the pack store. It was never built. Entries keyed by object id share all
that two checkouts have in common without knowing that they are checkouts, and serve a partial clone's lazy fetches too.
They need no record, so nothing has to reclaim them. They are in a scratch file and not in memory because a checkout
of a large repository is larger than a gateway's memory. The price is that each gateway pays for its own first clone.

## Then, the graph too

[In a monorepo](monorepo-baseline.md) that was not enough. Every clone still inflated all 93,000 trees and held all 607,000 ids,
so a warm one cost about what stock Git does. A restart lost the cache, and 3 million files were refused.

| Option | For | Against |
|---|---|---|
| Workers keep a checkout of trunk as a stored pack, and a clone is sent that and the difference | one build for the whole cluster | a new kind of record to reclaim, repair, drain and check; a rewrite of all 236 MB, or a chain of patches, as trunk moves; each start compares trees, and is sent what has since been replaced; the pack must be withdrawn when trunk is forced |
| **Each gateway keeps the graph of trees beside the entries, in files that outlast it** | exact; any commit of any branch; adds only what changed; nothing to reclaim or withdraw | each gateway pays for its own first clone |

Only the second was built, so the first has no figures. It took the place of the old cache, and of the walk's special path for checkouts.

    coppice bench monorepo full.git --server 'dev --nodes 3 --replicas 1' --only 'clone$|sparse start'

One run each with Git 2.39.5, on a machine with a load of 40 to 110 on 32 cores, so CPU is rough. It is the server's, in seconds.
*Cold* is a gateway with an empty cache, and trunk moves before each clone. *Before* is the baseline's run, where a restart made a gateway cold.
Every clone had exactly as many objects as stock Git's. Git's CPU is the range of its three runs.

| 513,610 files, 55,000 commits | Bytes | Git's | Before: cold | warm | Now: cold | restarted | warm | Git's |
|---|---|---|---|---|---|---|---|---|
| Depth-1 blobless clone | 21.6 MB | 21.0 MB | 9.99 | 1.00 | **4.44** | 0.09 | 0.06 | 0.82 to 0.93 |
| Depth-1 clone | 236 MB | 236 MB | 37.1 | 2.85 | **15.2** | 0.73 | 0.83 | 3.5 to 4.4 |
| Sparse start, each of 8 at once | 21.7 MB | 21.2 MB | | 1.07 | | | 0.06 | 0.82 |
| Treeless clone | 11.8 MB | 11.8 MB | 1.45 | 0.19 | **0.26** | **0.23** | 0.09 | 0.09 to 0.14 |

| 3 million files, 100 commits | Bytes | Git's | Cold | Restarted | Warm | Git's | Peak memory: cold | warm |
|---|---|---|---|---|---|---|---|---|
| Depth-1 blobless clone | 122 MB | 122 MB | 8.07 | 0.47 | 0.49 | 5.8 to 7.0 | 415 MiB | 192 MiB |
| Depth-1 clone | 1,372 MB | 1,373 MB | 43.2 | 4.34 | 4.56 | 34 to 46 | 694 MiB | 434 MiB |

A treeless, sparse clone of those files, which asks for the root tree and is sent 530,000 trees, took 7.7 s cold. One of depth 1 took
0.9 s after a restart.

| Git's own history | Bytes | Git's | Cold | Restarted | Warm | Git's |
|---|---|---|---|---|---|---|
| Depth-1 blobless clone | 152 kB | 150 kB | **0.14** | 0.02 | 0.01 | 0.05 |
| Depth-1 clone | 13.8 MB | 13.0 MB | 2.99 | 0.06 | 0.07 | 3.1 to 3.2 |
| Sparse start | 4.7 MB | 4.7 MB | | | 0.03 | 1.41 |
| Treeless clone | 34.5 MB | 34.1 MB | 0.42 | 0.44 | **0.34** | 0.29 to 0.33 |
| `--depth=50`, by `bench fetches` | 54.4 MB | 77.6 MB | 13.4 | | 6.2 | 15.7 |

**Starts a second.** One node, on 12 cores of that machine, served 51 sparse starts a second for 30 s with 400 changes a minute
landing on trunk. None failed, and the three nodes used 3.2 cores in all. Stock Git made 25 of those starts, and the generator simulated
1,515 (`--simulate 0.99`), since a start costs Git itself 4 s of CPU. The waits of that run measure the crowded machine.

**What is missed.** Bold is over stock Git's CPU, or over twice that when cold. Stock Git keeps the newest version of each object
whole, and we keep the oldest. So a gateway's first clone rebuilds and deflates whatever has ever changed, and costs four to five times Git's in
the monorepo. That is paid once for each disk, and the profile has no one cause. A treeless clone reads nearly every block of
the structure, because commits lie among the trees. The figures after a restart leave out the indexing of the rows, which the node does as it starts.

**What did not help.** Reading through the part of the block cache that is for long reads made a cold blobless clone cost 6 and 12 s in two
runs, against 4.4 to 5.1 since (when small trees have also been deflated more quickly), because chains of deltas return to their blocks. Batches of 1,024 trees in place of 32,768 made no clear difference
(5.1 and 11.8 s for the two clones, against 4.8 and 13.4), and were kept since they hold less.

## What we got wrong

**One boundary commit is the easy case.** `--depth=50` of a history with many merges has hundreds. Each is compared
with the one before, but entries went out in stored order, and a file was sent whole if the version to compare with was
stored later. Bytes sent, before and after b85a14c, which takes the boundary in order and places a base first:

| | Before | After | Stock Git |
|---|---|---|---|
| `--depth=10` | 16.1 MB | 14.8 MB | 13.8 MB |
| `--depth=50` | 121.6 MB | 49.5 MB | 40.1 MB |
| `--shallow-since=2025-01-01` | 57.9 MB | 34.6 MB | 28.7 MB |

With nothing cached these cost about twice stock Git's CPU (19 s against 11 s for the second), as each encoded entry
follows a chain of its own. Chains have since become cheaper ([large-histories.md](large-histories.md)), and the
second is now 14.5 s against 11.8.

**Copying Git exactly copied a bug.** A boundary drawn by date can lie behind itself. Git 2.39 names those commits and
does not send them, and a later `--unshallow` dies with "error in object: unshallow". Ours did the same until it sent them.

**`--deepen` is not relative to what is wanted.** We first deepened only the boundary that the wants reach. But Git
leaves unchanged refs out of its wants, and the test that gives a twin client the same commands against Git's own
server showed the difference at once.

## What a shallow client's haves prove

Nothing below its boundary, so its later fetches are walks too: a new commit may bring back a file from before the
boundary, or be stored as a delta against one. The walk costs what changed. If an old branch is merged and the walk
passes 16,384 commits, whole lines are sent instead, which is a superset and needs no memory.
That limit proved [too low, and most of the walk needless](partial-and-shallow-pulls.md).
