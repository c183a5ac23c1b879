# A pack index that is searched where it lies

## Problem

A gateway reads packs in 32 KiB blocks, from another machine or a bucket. Trunk's largest pack may index
hundreds of millions of objects, and the usual pack has five. One format must serve both, with no part that
has to be loaded first, and two packs must merge without holding either's index.

## Options

Git's own `.idx` has a 256-way fan-out and then bisects, which touches a block per step. A fan-out wide enough
to fix that must be sized before it is written, and is a second block to read. Object ids are uniform, so the
place of a row can instead be guessed from its id.

Blocks read to find an entry, the entry's own row included (`TestALookupReadsAFewBlocksOfALargeIndex` with
`guesses` and the number of positions changed; these are counts, so the machine does not matter):

| Objects in the pack | Bisection | Interpolation |
|---|---|---|
| 300,000 | 7.8 | 2.0 |
| 10,000,000 | 12.9 | 2.4 |

Interpolation it is. Ids can be mined to be uneven, so after eight guesses a search bisects.

The sorted tables hold 8 bytes of id and a row number, and the full id is in the row, which is in pack order.
A fetch walks rows in that order; a lookup that fails never reads one. Commits have a table of their own:
negotiation asks about many that are absent, and 10 million of them take 120 MB where all objects take 12 GB.

The index costs 52 bytes an object, against 28 for Git's. The rest pays for position, size and depth, which
let a fetch apply `blob:limit`, and a push bound a delta chain, without inflating anything, and for
where a delta's base was ([large-histories.md](large-histories.md)).

## Every delta names its base by id

An offset delta is 18 bytes shorter, but it breaks when any entry between it and its base is dropped, and a
fetch drops repeats. With ids, a merge is concatenation and a fetch is a copy of byte ranges.
