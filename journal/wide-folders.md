# Landing in a wide folder

## Problem

A folder of 50,000 entries is a tree of over 2 MiB, and each change to it makes a new one. A queue is serial, so 2,000
landings a minute leave 30 ms for each, and the queue's node took 43. Changes that began from many different commits took 257,
and a few were refused for their cost.

## What the profile showed

Shares of all nodes' CPU, for changes that began from one commit:

| Share | Where | What was done |
|---|---|---|
| 33% | Rebuilding the same stored trees from their deltas, since none so large was cached | Wide trees borrow up to half of the object cache, in order of use. A chain of deltas is composed, and copies the tree once |
| 20% | SHA-1: of the pushed tree at the gateway and in the queue, of the merged one, and of both again in the batch's push | That push compares a delta's result with the trees that the queue has hashed |
| 10% | Git's strict check, of the pushed tree and of the merged one | Nothing. A stored version may have come in leniently, so checking only what differs would prove less |

Besides, a merge parsed every entry that the three sides share, and now only finds where each ends. A batch's push kept its
first versions of a tree for the next push, which needs the last. And a client with bitmaps may send the tree whole, which was stored whole.

Raising the cache's limit on one object was not tried. That cache admits by frequency, and the version that matters has never been
used. The batch's own memory of wide trees is gone.

## Result

Three nodes. Sixteen Git clients land 256 changes through one of them, each adding a file to a tree of 2.6 MB. The machine's load was 27 to 78
on 32 cores, so the CPU means more than the rate.

| Changes began from | Runs | CPU each, ms: all nodes | The queue's node | Landings a minute |
|---|---|---|---|---|
| One commit, before | 2 | 70, 71 | 43, 44 | 1,123, 1,107 |
| One commit, after | 2 | 32, 31 | 20, 19 | 1,943, 3,153 |
| 256 different commits, before | 1 | 436 | 257 | 342; 2 refused for their cost, and 3 unknown |
| 256 different commits, after | 2 | 43, 44 | 27, 28 | 2,125, 2,323 |

`coppice bench monorepo wide.git --files 500000 --commits 40 --only '^landing'` landed its 128 changes in 3.9 s before and 2.7 s after, in one run of each.

## Trees that are sent whole, and wider ones

Clients that send each tree whole first landed 630 a minute, at 71 ms each. With packs made beforehand and sent to all three nodes, the same
code landed 3,100 of a 2.8 MB tree, so much of that miss was probably the clients' own deflating on a crowded machine. Three faults were the server's:

- A tree of under 2 MiB that came whole was stored whole, and sent whole to the queue. The threshold is now 16 KiB.
- A tree of over 1 MiB was inflated twice. It now stays in the pushed pack's cache.
- A tree of over 8 MiB was not cached. One may now take a quarter of the cache, which is 16 MiB by default.

Sixteen senders of ready packs, to three nodes with three copies. One run each, with a load of 43 to 90:

| Tree | CPU each, ms: before | After | Landings a minute: before | After |
|---|---|---|---|---|
| 2.0 MB, whole | 58 | 37 | 1,688 | 3,397 |
| 2.8 MB, whole | 51 | 50 | 3,100 | 2,764 |
| 11.5 MB (200,000 entries), as a delta | 897 | 350 | 145 | 392 |

With real Git as the client, in the full-size monorepo, at `ebd27d4` and a load of 37 to 71:

    coppice bench monorepo big.git --only '^landing' --server 'dev --nodes 3 --replicas 1'

| 128 changes in a folder of 51,361 entries | Seconds, in three runs | Landings a minute |
|---|---|---|
| As deltas | 3.8, 3.3, 3.5 | 2,000 to 2,300 |
| Sent whole | 3.6, 3.7, 2.9 | 2,100 to 2,600 |

We first tried `git push --no-thin` for the second row. Over HTTP it sent the same deltas, so the benchmark sets `pack.window=0`.

## What is left

Three hashes and two strict checks of the whole tree are half of what remains. A change to a tree of 11.5 MB spends the queue's usual
allowance, so it is also merged outside the queue, and has a batch to itself.
