# Full views, and fetches of nothing

## Problem

Our benchmark costs 3.2 ms of CPU a push. The fault checker's load (`faultcheck load --rate 2000`, on nodes run with
`--grace 3s --cache-disk 64`) cost three times that, and overloaded three nodes of 8 cores. It has 200 users, so every
advertisement shows 128 refs. It also makes 1,100 listings and 900 fetches a second, of which 50 ask for a commit that
was refused. A fleet of agents under a few names would do the same.

Below, a push is one that the gateways answered with success, repeats and lost replies included. CPU is that of all
nodes, for everything that they did.

## What the profile showed

Three nodes in 10 cores of a busy machine, a minute into the load. Shares leave out the collector, which had 1.4 GB of
garbage a second to deal with.

| Share | Where | What was done |
|---|---|---|
| 19% | The leader read each ref of each view from etcd: an index, a B-tree and a protobuf, 170,000 times a second | A *recall*: a map of what wide reads asked for, emptied of each key that the log changes. 1% of keys miss it |
| 7% | Reading views from hints | A cached view keeps no removals, and a read merges recent writes in passing |
| 6%, and the reads that it caused | A fetch of an unknown id listed and decoded all holds, and opened every pack of them and of the listed refs | *Outlines* of short lines, and a copy of the holds' heads that is sent only the changes |
| 3%, likewise | A push whose delta came before its base searched the lines of the whole view for that base | The pack is resolved as far as it can be before any wide search |
| 4% | A whole `Record` for each tip | Tips are decoded straight from their heads |

Two of these had to grow with time, though no run was long enough to measure by how much. Each push to a full view
leaves a removal, which the cached set kept until it had 4,096. And a listing of holds walks etcd's index, where every
hold that was swept stays until a compaction, minutes later.

## Options

**A copy of the tips on each gateway,** brought up to date as a small repository's listing is, would also spare the
messages. But every gateway would be sent every change of every shard, which no large cluster can bear. Not built.

**Fewer refs in a view** would break leases that work today. **Trusting hints that an id does not exist** would make
them truth. Neither was tried.

**Outlines were first kept under the tip** (`aa19441`). Every push then had each node read the ref's whole line again,
and blocks read from storage stayed at 8.5 a push, against 9.7 before. Kept under the ref and extended, and with the
wide search for bases gone, they were 5.8.

**Sorting less was not enough for views** (`b2f18c0`). I assumed that a read stopped at its limit of 144 members. A full
view has a few less than that, so every read went on to the end, and carried all its removals to the gateway. Decoding
those was the largest source of garbage both before and after that commit.

**The scans were suspected wrongly.** Sweep, survey and retire are paced by items, and are not among the hundred
dearest functions even with 500,000 refs. The collector's settings were left alone.

**One batcher for paced and relayed reads** was considered and left. A relay's own trip could then wait behind one that
waits for another relay.

## Result

`e6c92af` against `d8c44b1`, three alternating runs each, on 32 cores that ran nothing else but were full: a cluster
of three and one of six side by side, each with its generator on 16. Seconds 55 to 85 of the load; medians and ranges.

| | Pushes a second | Refused as overload | Cores | ms a push |
|---|---|---|---|---|
| 3 nodes, before | 965 | 588 a second | 9.3 | 9.95 (9.07-9.96) |
| 3 nodes, after | 1,381 | 0 | 7.9 | **5.67** (5.63-5.69) |
| 6 nodes, before | 972 | 475 a second | 12.1 | 12.14 (11.81-12.65) |
| 6 nodes, after | 1,301 | 0 | 10.2 | **7.80** (7.63-7.81) |

That is 1.75 and 1.56 times less. **The aim of 2 is missed.** In the same runs `scripts/bench latency` took 3.08-3.19 ms
a push before and 3.02-3.12 after, with a p99 of 69-133 ms and 64-116.

With 500,000 refs made first, each with a commit, three nodes took 4.8 ms a push and 1.9 GB each, mapped files included.
That was one run on the busy machine, which starved it to 1,072 a second; with no such refs `aa19441` took 4.6 there.

## What is left

Nothing stands out. Advertisements are still about a fifth, much of it cache misses and copies on the way from shard
to packet. Fetches of unknown ids are about a tenth, as each node must read each new pack of a listed ref once. A lone
prefix is a listing, so it asks every shard. Six nodes pay for the calls between gateways and homes.

The load leaves 4 to 6 MB of packs a second on each copy, since one commit in 500 has 2 MiB of noise, and small packs'
segments carry garbage besides. A node of three grew by about 11 MB a second in its first minutes.
