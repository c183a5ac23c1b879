# A partial clone gets offsets, and a shallow one is served from the index

## Problem

[The monorepo's figures](monorepo-baseline.md) showed three faults in a plain `git fetch`. A blobless clone fetched every tree
again, lazily. A shallow clone had every changed tree inflated and compared, and past 16,384 commits was sent all history. And a renamed
folder was sent whole.

## Partial clones

Git completes a thin pack by first fetching every base that is named by id and that it lacks, even one that is in the same pack.
It does that only if the pack is thin. So there were three ways out:

| | For | Against |
|---|---|---|
| Never send a partial clone a thin pack | no new code | the first version of each changed tree is rebuilt and sent whole, however wide |
| Store deltas with offsets | nothing to do at a fetch | an offset is wrong once an entry in between is left out, or packs are merged |
| **Rewrite the header as the entry is sent** | nothing is inflated | a piece of the plan for each entry |

Only the last was built and measured. The first remains for a client without `ofs-delta`, and for a copy of over a million entries.

## Shallow clones

A line's ranges alone would give a wrong answer. A line holds each object once, so a commit that brings back a file from behind the
client's boundary has that file in no range that is sent. Only comparing trees can show this, and the push has already compared them.
So it now leaves two flags in the index: that a position holds all that its commit adds, and that a delta rests on the previous version
at its path. A fetch reads trees only for the commits that lack them. Compression clears the second flag if it chooses another base.

When such a commit has an old object at a new path, the comparison is run backward, breadth first, until the object turns up among
what was removed. Stock Git marks all of the client's tree instead, which would cost us a rebuild of every tree.

## Figures of the first version

    coppice bench monorepo big.git --files 100000 --only 'fetch|pull' --server 'dev --nodes 3 --replicas 1'

That is 113,613 files at the tip and 55,000 commits, a fifth of the full width. One run each with Git 2.39.5, on a busy machine, so CPU is
rough. Before is `f991288`. Every fetch now has as many objects and lazy fetches as stock Git's: none lazy, but one for the sparse checkout.

| | Bytes before | After | Git's | CPU before, s | After | Git's |
|---|---|---|---|---|---|---|
| Blobless fetch, 10 behind | 4.8 MB | 9.1 kB | 21.4 kB | 0.73 | 0.01 | 0.02 |
| Blobless fetch, 4,000 behind | 51.3 MB | 3.1 MB | 4.8 MB | 4.08 | 0.03 | 0.07 |
| Sparse pull, 4,000 behind | 51.4 MB | 3.3 MB | 4.9 MB | 1.62 | 0.14 | 0.46 |
| Depth-1 fetch, 4,000 behind | 5.0 MB | 5.0 MB | 6.3 MB | 0.53 | 0.12 | 0.80 |
| Depth-1 fetch, 17,000 behind | 115.5 MB | 21.7 MB | 24.1 MB | 0.38 | 0.65 | 3.08 |
| Depth-1 fetch of a renamed folder | 19.0 MB | 1.3 kB | 1.3 kB | 0.69 | 0.01 | 0.02 |

On Git's own history, where stock Git had no bitmaps this time:

| | Bytes before | After | Git's | CPU before, s | After | Git's |
|---|---|---|---|---|---|---|
| Blobless fetch, 10 behind | 306 kB | 12.7 kB | 13.4 kB | 0.03 | 0.01 | 0.05 |
| Blobless fetch, 4,000 behind | 83.6 MB | 5.3 MB | 5.8 MB | 0.39 | 0.02 | 0.94 |
| Sparse pull, 4,000 behind | 80.9 MB | 78.1 MB | 113.6 MB | 0.63 | **5.49** | 11.9 |
| Depth-1 fetch, 4,000 behind | 152.8 MB | 151.1 MB | 286.3 MB | 0.59 | **4.98** | 16.95 |

There a blobless fetch makes one lazy fetch with either server, and made two with ours before.

Other fetches cost what they did. In memory, over three runs, a fetch of one commit took 9.9 to 10.3 µs before and 9.8 to 10.6 after, and a
clone of 3,000 commits 0.70 ms before and 0.68 to 0.70 after. Neither allocates more.

The bold figures got worse, because merges lead around the boundary and those fetches bring nearly all history. And the cliff had
only moved: a walk held every commit and pick in memory, and gave up at 524,288 commits or 3 million objects.

## The second version: no cliff

| | For | Against |
|---|---|---|
| Copy the line's ranges, and put what they lack in front | no set of ids | a reverted file must go whole even to a client that has it, since an earlier delta may rest on the client's copy; not built |
| Look up every delta's base in the index | no set of ids | a search for each entry of every pull; not built |
| **Keep the set, and forget it now and then** | the usual pull makes no lookup | two paths, of which the second is rare; tiny limits forget after 6 ids |

The walk now goes down the lines with a heap, so it keeps spans and no set of commits. It then goes up them and puts each commit's
entries in the plan at once. After 262,144 ids it drops those of the positions that went whole, keeps a bit for each position, and
asks the index about an id that it needs again. A span that begins at the start of history is closed, so it is copied as a clone's is.
A partial clone's plan keeps its runs, with 8 bytes for each entry beside them, where it had a piece for each entry.

A copied folder gives the comparison no clue to its source. Git marks the client's whole tree, which would have every pull across a
restored folder rebuild 93,000 trees for nothing. We search outward from the changed folders, and read one tree for each object that the
search might save.

The same requests, replayed against one node. These are seconds of CPU, warm, with a load of 30 to 95 on 32 cores:

| | First version | Second | Stock Git |
|---|---|---|---|
| Monorepo, depth-1 blobless, 4,000 behind | 0.12 | 0.06 | |
| Monorepo, depth-1, 17,000 behind | 0.68 | 0.26 | 6.2 |
| Monorepo, depth-1, 54,000 behind (one request) | 3.2 | 3.4 | 18.8 |
| Git's history, depth-1, 900 first parents behind | 4.8 | 0.62 | 17.1 |

The third row forgets, and a third of it is lookups. After the old packs had been compressed, the four took 0.08, 0.36, 4.5 and 0.97 s.
Sixty of the first a second, for 10 s under one credential, took 3.4 cores, with a median wait of 0.06 s and a p99 of 0.11.

Other kinds of fetch in the monorepo, 4,000 behind, in one run:

| | Bytes | Git's | CPU: first, s | Warm | Git's |
|---|---|---|---|---|---|
| `--depth=1` again | 2.3 MB | 4.5 MB | 0.84 | 0.28 | 1.19 |
| The same, blobless | 0.9 MB | 3.0 MB | 0.11 | 0.10 | 0.63 |
| `--deepen=100` | 7.6 MB | 7.9 MB | 0.18 | 0.08 | 1.40 |
| Depth-1, `tree:0` | 0.9 MB | 0.9 MB | 0.03 | 0.01 | 0.41 |
| Depth-1, `blob:limit=600` | 6.7 MB | 7.0 MB | 0.32 | 0.08 | 1.18 |

## Figures at full size

    coppice bench monorepo big.git --only 'fetch|pull' --server 'dev --nodes 3 --replicas 1'

[Performance](performance-runs.md#agents-in-a-monorepo) has the medians. These are the seconds of CPU in each run, two at `ba0561b` and one at
`ebd27d4`, with a load of 34 to 96. A fourth run ended when the machine's disk filled.

| | Coppice | Stock Git |
|---|---|---|
| Blobless fetch, 10 behind | 0.00, 0.01, 0.01 | 0.03, 0.03, 0.02 |
| Blobless fetch, 4,000 behind | 0.03, 0.08, 0.04 | 0.19, 0.21, 0.17 |
| Sparse pull, 4,000 behind | 0.10, 0.08, 0.12 | 0.93, 0.97, 0.91 |
| Depth-1 fetch, 4,000 behind | 0.04, 0.06, 0.05 | 1.74, 1.68, 1.56 |
| Depth-1 fetch, 17,000 behind | 0.32, 0.24, 0.34 | 6.17, 6.34, 6.04 |
| Depth-1 fetch of a renamed folder | 0.00, 0.01, 0.00 | 0.03, 0.02, 0.04 |

Real histories, with real Git as the client and bitmaps for stock Git, in one run at `ba0561b`. Each pair is Coppice's figure and then Git's.
Both servers caused the same lazy fetches, and none was refused.

| | PostgreSQL: bytes | CPU, s | Git: bytes | CPU, s |
|---|---|---|---|---|
| Blobless fetch, 10 behind | 12 kB, 52 kB | 0.00, 0.07 | 13 kB, 56 kB | 0.01, 0.07 |
| Blobless fetch, 4,000 behind | 4.8 MB, 7.2 MB | 0.03, 0.15 | 5.3 MB, 9.2 MB | 0.03, 0.18 |
| Sparse pull, 4,000 behind | 6.3 MB, 8.0 MB | 0.40, 1.27 | 78 MB, 114 MB | 1.68, 12.5 |
| Depth-1 fetch, 4,000 behind | 19 MB, 20 MB | 0.32, 8.82 | 153 MB, 286 MB | 1.10, 17.2 |
| Depth-1 fetch, 17,000 behind | 78 MB, 120 MB | 1.59, 13.7 | 153 MB, 285 MB | 1.72, 16.7 |

## What is left

- Nothing over 54,000 commits behind was measured. That memory stays bounded is shown by a test with a bound of 120 ids.
- A walk still gives way to whole lines past 3 million exceptions, or 524,288 branches and spans.
- An imported history keeps those of Git's deltas that are smaller than ours, and a shallow client may lack their bases. With PostgreSQL imported in
  three steps, a node's first depth-1 fetch from 4,000 behind took 3.7 s, and later ones 0.4. Stock Git took 8.4.
- A folder that is copied from far away is sent whole, if more trees lie between than it has objects.
- Positions that `mend` rebuilds have neither flag, and are compared. `fsck` checks both flags, by repeating the push's comparison.

## What a comparison with Git found

Stock Git fetched from one node and from Git's own server, with a depth-1 clone of 320 files that took 3.5 MB.

| | kB before | After | Git's |
|---|---|---|---|
| A quarter of the files deleted, and that reverted | 867 | 141 | under 1 |
| `--deepen` past the second version of every file | 3,276 | 17 | 17 |
| A merge of a branch that forked before the boundary | not measured | 4,439 | 1,897 |
| `--unshallow` | not measured | 4,469 | 6 |

The walk compared a commit only with its parents, and never tried a delta for an entry that is stored whole. Both are mended.
The last two rows are not: history from its start goes as it is stored, with each file's first version whole, while Git
makes deltas against the client's checkout. To do the same would mean comparing the trees of every old commit.

## Filters and walks, as built

- **Blobs** are omitted only from shared lines, because a search by id looks in all of those. The line must also last: it is
  the present line of trunk or of a ref that can be neither forced nor deleted, or the part of one that trunk borrows. Any other blobs are
  sent whatever the filter says. On a line that lasts, `blob:none` is simply the ranges of structure.
- **Trees,** with `tree:0`, are omitted from every line, with their blobs. The gateway first writes to the index which commit has
  each root tree, so that a later request for that tree can be led to its line.
- **The refs** that a fetch with a filter wants are written to the index too, under its credential and its user name.
  A partial clone asks only for what those reach. So the object is found even if the repository has too many shared
  lines to search, or if the shared line has gone and a private one has a copy.
- **The trees and blobs** of each shared line but trunk's are written to the index once, each with its commit. So those
  are found though the clone has changed both its names.

In a partial clone, Git lazily fetches every delta base that a thin pack names by id and that the client lacks, even one
that is in the same pack. So for such a client the gateway rewrites those deltas' headers to name their delta bases by
offset. A pack with too many entries for that is not made thin. Gitoxide needs offsets in every pack, and is known by its agent.

An entry is copied if the client will have its delta base, or if the entry is whole and the client will have no later
version of it. Any other is encoded again, and the result is cached on the gateway's disk. Every reader that follows a
long chain of deltas leaves its result in the same cache, and stops at whatever it finds there.

A walk's memory does not grow with the distance. At intervals the walk forgets the ids in the positions that it sent
whole, and keeps one bit for each such position. If it needs one of those ids again, it looks the id up in the pack
index. It remembers only the exceptions, such as what the client's checkout already had. If even those are too many, a
plain fetch is sent whole lines.
