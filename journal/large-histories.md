# What changes when the index outgrows the cache

## Problem

At 5 million objects four things were wrong: an import took 15 minutes, a node reached 2.5 GiB, `blob:none` cost three
times Git's CPU, and the tails of pushes and fetches were 1.4 to 3.5 times a tiny repository's. We went on to 20 million,
where the index is 1 GB and the cache of blocks 128 MiB. Nearly all that follows comes of one fact: there, **looking for an id
is a read of every pack**, at about 50 µs a block. Every figure is one run on a machine with a load of 25 to 170 on 32 cores, except
the last tails.
The commands are in [performance.md](performance-runs.md#fetches).

## Blobs apart

A partial clone sent a tenth of the bytes and read every block. We weighed three cures and built the last.

- Cache the filtered stream on each gateway. The first clone through each still reads all 600 GB.
- Store trees and commits a second time. They are 9% of the generated history, but 45% of Git's own.
- Give each pack two runs of entries (c53a0c7). A delta has the type of its base, so each run still points backward, and
  a merge is still concatenation. The writer must hold one run back, in a scratch file if it is large.

On Git's history `blob:none` went from 210 ms to 90. On the generated one it went from 3.1 times Git's CPU, at 5 million
objects, to between a seventh and a third, at 20 million. Packs of the first format are read and merged, but no longer compressed:
parting one's blobs could put them behind the deltas of a later one.

## Import

An import is ordinary pushes, and each step was slower than the last. It searched every pack for each new object, to keep
it from entering the line twice, and again at each step down the chain of each thin delta's base, all on one core.

| Change | History | Before | After |
|---|---|---|---|
| Look up all of a push's ids in sorted order; resolve thin deltas on eight goroutines; note in each delta's row where its base was; keep the ends of long chains in the cache of checkouts (c53a0c7) | generated, 800,000 objects | 53 s | 29 s |
| Make new deltas on four goroutines, ahead of the encoder (7accb34) | Git's own | 62 s | 33 s |

The first four were measured together. With them 20 million objects took 22 minutes, at about the same pace from start
to end. `pack.window=0` on the client, since the server makes most deltas again anyway, gained nothing (36 s against 33).

**Give the source bitmaps.** Without them Git could not reuse the generated history's thin deltas, and searched for new ones: 13 to
18 s for a step of 8,192 commits, where with them 32,768 took 17 s.

## Memory

Half of the 2.5 GiB was garbage. The hardest case that we could make is one push of 4.1 million objects, close to the limit:

| | Peak | CPU |
|---|---|---|
| before | 2.51 GiB | 167 s |
| past 1.6 GiB, let half as much lie dead as is live (f736f78) | 1.95 GiB | 166 s |
| and keep the prover's facts without pointers (164d5ad) | 1.80 GiB | 174 s |

A fixed limit would have a node that needs more collect without pause. This is no guarantee: two such pushes at once are
within the budgets, and would pass 2 GiB.

## The tails

We had blamed the generator's heap of 4 GiB. It never collects during a run. There were two other causes.

**The generator timed its own checking.** A chain on a long history is often at its limit, so the server stores some
pushed deltas whole. The generator cannot recognise those bytes, and replays the branch to check them: one fetch in seven,
against one in 500 on a new repository. That is now left out of the wait (ec1c247), though it still competes for the cores.

**An amend searched trunk.** The server's own histograms then showed fetches level, but the p99 of a push's check at 19 ms
against 3.5. An execution trace led to force-pushes, which copy the branch's earlier commits to a new line, and looked
for each of their objects in trunk first. A line may repeat its bases' objects, so they no longer do (ba43098), and the check's p99 is 4 ms.

The node's own tails are now within 1.2 times a tiny repository's. The generator still sees a fetch p99 of 2.7 times, and 1.8 times
if it decodes nothing. We do not know where that goes; a generator on another machine would tell.

## What is still slow

The first checkout that a gateway serves follows a chain of about 25 deltas for every file. The hint in the row removes the
searches, but that still read 19 blocks a file, for entries of 1 kB, and those reads are most of the cost. So it costs
more CPU than stock Git's, once for each gateway and restart. Snapshots shared through the pack store would cure it, and are not built.

Two small things were wrong guesses. Keeping every object whole after four deltas spent a fifth of a `--depth=50` on deflating
large files; the bar now rises with size. And the library's default level of deflate left the generated files 43% larger
than zlib does, which put a checkout at 1.31 times Git's bytes. Checkouts now use level 7, and are at 0.96.
