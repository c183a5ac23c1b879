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

## Figures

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

## What it costs, and what is left

- **The bold figures got worse.** Merges lead around the boundary, so those fetches bring nearly all history. Giving up at 16,384 commits
  was nine times cheaper there, and sent five times the bytes in the monorepo. We chose the way that stays under stock Git in both.
- A walk holds its picks in memory. Past 524,288 commits or 3 million objects a plain fetch is still sent all history.
- A folder that is copied, and not moved, is still sent whole.
- Positions that `mend` rebuilds have neither flag, and are compared. `fsck` does not check the flags.
