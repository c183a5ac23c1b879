# Does it hold 600 GB?

## The question

[Extents](extents.md), [the snapshot](snapshot.md) and [making room](making-room.md) were built for a repository of 600 GB, and have run on 2 GB. Three
copies need 1.8 TB, which one machine does not have. So the question needs separate machines, and disks of 30 GB need about 120 of them.

With half of 600 GB on trunk, 3 million branches that have commits of their own, and default settings:

- Does the whole target run for ten minutes with no miss, and a push p99 within 1.25 times that of an empty history?
- Does each node stay under 4 GiB, and are the disks within 20% of each other?
- How long do the repair of a lost machine, a blobless clone and a depth-1 clone take?

**It holds the data and the load, but misses the aim for the p99.** There have been two runs. The first, of `89f826be` with the first change below, held the load for
nine minutes and missed 5,991 pushes in the tenth. [The second](#the-second-run) missed 7, and has [the present figures](performance-at-3e603e48.md#at-full-size).

## Building the repository

A ref takes one push at a time, and one link of these machines' tunnel carried about 35 MB/s. So 300 GB would take trunk over four hours.
Instead 24 branches took random files of about 1 MiB side by side, and trunk merged them. Each commit replaces the last file, so the checkout stays small.
Each of six generators ran commands like these:

    coppice bench populate URL... --gigabytes 50 --streams 4 --from N
    coppice bench populate URL... --gigabytes 50 --streams 6 --from M --place branches
    coppice bench populate URL... --branches 500000 --commits --from K

That took 18 minutes, at up to 950 MB/s beside 4,100 branches a second. Merges replaced 681 GB and shared 676 GB. The mover made 3,527 moves.

The shape differs from a real trunk's in two ways. It has 25 bases and only 7 GB in its own line, so every branch has 26 bases, which is harder.
But it has only 924,000 objects, so its indexes fit the caches, and no line passed 16 GB, which is easier. **One line of 300 GB has still only been simulated.**

| A stream of large pushes, MB/s | |
|---|---|
| One chunk at a time, and each extent committed before the next began; 30 to 48 streams, gateways of two cores | 10 to 16 |
| Six chunks at a time, and a commit beside the next extent's write; 36 streams in all, the same gateways | about 17 |
| The same, through gateways of eight cores | about 25 |

Before that change, 41 of 49 pushes were waiting for a pack node. We expected three times the rate, and got less: the tunnel's window was the next limit.
So four chunks were kept. The two halves of the change were not timed apart.

## Every machine a gateway

The first load went to an empty repository through all 126 machines, at `a4bc44d0`. It filled them: 0.7 of a core for the node, 0.8 for the tunnel, and 0.4 stolen.
The p50 was 2.6 s, 9% missed, and members counted 677 changes of leader in 11 s. With 12 gateways of eight cores in front, and a build a few minutes newer, the same machines were half idle.

## The ten minutes

| Pushes | Missed | p50, ms | p99, ms | Median of each second's p99 |
|---|---|---|---|---|
| An empty repository in the same full cluster, 25 s | 0 | 78 | 195 | 197 |
| The large one, its first 555 s | 0 of 1,666,526 | | | 211 |
| All 600 s | 5,991 of 1,801,840 | 85 | 2,438 | |

The generator keeps no histogram for part of a run, so the middle row has no true p99. It would be higher than the median, as a tenth of the seconds passed 333 ms.

**What ended it.** Every node had been restarted at once 23 minutes earlier, which opens gaps in [the index](no-index.md). Two rescans followed, but a gap was
still open. The metrics then show a wait for the feed, which is how a request asks for proof that a commit is absent, and a third rescan. All 126 shards ran it flat out:
97,000 reads of packs a second, and 2.7 times the usual calls to write the index. The cores filled, leaders were deposed, and gateways refused work until the load ended 50 s later.
We read every node's metrics in those same seconds, which may be what first slowed a push.

A rescan now rests between pages, for three times as long as a page took for each 48 nodes, and 2 s at most. Smaller clusters are as they were, since their
requests wait for it. It was not enough, as the second run shows.

**What size costs a push,** from 10 s of each run:

| For each push and its fetches | Empty | Large |
|---|---|---|
| CPU of the nodes, ms | 29.4 | 31.7 |
| Checking the pack, ms | 1.7 | 16 |
| Calls to read packs | 1.7 | 6.3 |
| Calls to read records, and for terms | 8.9 | 12.0 |
| Advertisement, KB | about 1 | 6.1 |

- The extra reads of records keep 25 bases fresh. A rehearsal had shown that they were read in series, and they are now read side by side.
- Trunk's record is no burden on a fetch. A read names the version that it knows, and a node decodes each version once.
- The extra reads of packs seem to come with time, and not with size. Most that we sampled were of trunk's newest packs, and some nodes made four times as many as the rest.
  A full cache that admits by frequency turns away new blocks for ones that were hot and are now dead. In a simulation, 6,000 such packs took 7,000 to 8,200 reads.
  The cache adapts, and by the ninth minute the worst nodes that we looked at made half as many. A cache by recency [was built later](ageing.md).

## Losing a machine

A machine with 15.5 GiB was destroyed after the load, and removed at once by `coppice node remove`. It was dead after 9 s, and the cluster was healthy after 64 s.
That build copied one chunk at a time, to the few nodes near each worker. Repair now copies four, to the emptiest of a sample.

## The second run

The question is the same. Rests between a rescan's pages, gaps that are closed in the background, caches by recency and the new index of etcd's keys have not run
at this size, and one machine cannot show what 126 shards that rescan at once do to their cores. The disks still set the size, so the cluster is the first run's.
Every node is again restarted at once before the load, and a rescan must again run under it.

It ran `6f6c2ce5`, and took 244 core-hours. Filling took 12 minutes, for 640 GB and 3,119,684 branches. Trunk reached 304 GB, a little under half.
All nodes were then killed and started again. The cluster was healthy about 22 s after the kill, and its own rescans had ended some 30 s later, with no load.
No gap asked for another. So in the seventh minute a spare gateway, built with a signal handler for this, made the call that closing a gap makes.

| Pushes | Seconds | Missed | p50, ms | p99, ms | Median of each second's p99 |
|---|---|---|---|---|---|
| An empty repository, before the filling; five generators of six | 60 | 0 | 48 | 118 | 113 |
| The same repository, last of all | 60 | 0 | 44 | 102 | 99 |
| The large one, with a rescan of 60 s | 600 | 7 of 1,797,698 | 56 | 305 | 146 before the rescan, 225 during it, 120 after |
| The large one, with a rescan in quarter pages throughout | 180 | 0 of 539,644 | 55 | 149 | |

The host of the sixth generator stole a third of its time. It missed 8 pushes, with a p99 of 4.4 s, and was replaced after the first row.

**Rests ended the collapse, but not the tail.** A tenth of the rescan's seconds had a p99 over 1.4 s. All seven misses came in its first ten seconds, when a gateway could not
read a branch for its advertisement. We had expected the rests to make it seven times as slow, but they stop at 2 s, and it read packs as fast as the overloaded first run had.
A page of 1,024 lines is also a long burst for two cores. So a rescan in a large cluster now takes a quarter of a page at a time, with the whole page's rest after each.

| Each second, in the whole cluster | No rescan | Whole pages | Quarters |
|---|---|---|---|
| Cores that nodes used | 72 | 91 | 82 |
| Calls to read packs | 2,900 | 96,000 | 28,000 |
| Calls to write the index | 9,900 | 34,000 | 28,000 |
| Changes of leader that members saw | 0.0 | 6.8 | 0.5 |
| The rescan took, s | | 60 | about 200 |

The calls to the index fell little, since a quarter of a page still reaches nearly every node. The smaller page and the longer rest were not tried apart.

To try that change, all nodes were killed again, and the load began as soon as the cluster was healthy. So this rescan was the cluster's own. About a minute before the end, the pool
reported one machine as lost, and we could not learn why. No push missed. The machine was removed after the load, and the cluster was healthy 46 s later.
A fetch of an id that does not exist was then refused in 1.7 s. No other node had passed 2.0 GiB.

Two more things went wrong, outside the timed runs.

- While the cluster filled, two of one shard's three machines ran out of CPU, and for a minute it refused some pushes of 500 refs. That ended all six makers of branches, which were started again.
- In the first seconds of the warm-up for the ten minutes, 48 new branches were advertised no commit that their clone had, so Git would have uploaded all history. The gateways were cold. We did not trace it.

## What is left

- Ten minutes have not run with quarter pages. With no rescan at all, a median second's p99 was still 1.2 to 1.5 times an empty history's.
- In a large cluster, a request for a commit that is not found now waits three times as long for a rescan.
- `bench populate` gives up its branches at the first refusal.
- A pack's age is counted in epochs, and a node's start advances the epoch. After 126 restarts, workers compressed 2.7 GB that was only minutes old.
- The shard scan still reads every record. It was running throughout, and the nine minutes show no harm from it.
