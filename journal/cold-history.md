# Compressing cold history by resemblance

## Problem

A push compares each object only with its previous version, and stores a whole one when the chain is 50 deep. That
misses copies and renames. Git finds those by sorting a whole repository by name and size, and points its deltas from
old to new. Ours must point backward, so that any prefix of a line can be sent as it lies, and we cannot sort 600 GB.

## What we do

One pass over a pack, in order. Each tree and blob is sketched by eight least hashes, and a table remembers the latest
object to have had each. The three likeliest are tried as bases. No tree is walked and no path is known. When the best
base is at the end of a full chain, the entry is made against the start of that stretch instead of being stored whole.

The history of Git up to v1.6.0 (15,649 commits, 67,033 objects), pushed to `coppice dev --grace 15s`, and cloned
before and after the worker got to it:

| | Bytes in a clone |
|---|---|
| as pushed | 19,733,211 |
| after compression | **16,238,742** |
| stock Git, after `git repack -adf` | 16,703,275 |

That is with 18 more bytes in every delta, which names its base by id. Stored, with its index, it went from 24.5 to
21.0 MB. It took about 15 s on a busy machine, half of it resting. We did not build a path-based search to compare.

## The price

An entry that was whole may become a delta, and deltas in other packs and lines may rest on it. No one can find those,
so their recorded depths become too small, by at most 50 for each line on the way. Keeping every depth true would mean
never deepening an entry, and then whole entries, which are where the gain is, could not be touched. Depth only bounds
the cost of a read, so we took the looser bound.

Bases are sought only within the pack, and a pack over 1 GiB is left as it is, to bound a worker's memory.
