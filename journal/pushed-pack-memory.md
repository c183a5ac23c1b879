# Checking any pack in bounded memory

**Problem.** A 2 GiB push must pass through a gateway that stays under 512 MiB, several may come at once, and
a 20 KiB push must pay nothing for that. A hostile pack of a few kilobytes can ask for terabytes.

**Design.** One pass inflates and hashes, and keeps the compressed bytes: in memory up to 1 MiB, and in a
nameless file beyond. Each entry leaves a 56-byte record with no pointers. Deltas are resolved depth first,
holding one base and one result; all else is in a cache that may drop it, so the shape of the chains changes
the time and never the memory. Rebuilding what was dropped is metered too, since a pack can be laid out to
defeat any cache. The size of every delta's result is read in the first pass, so a bomb is refused before any
of it is built.

Large pushes share three budgets, which differ in what happens when one is spent. For records, the push is
refused as busy: waiting could deadlock two half-read pushes, and reserving by the pack's stated count would
let twelve bytes lock everyone out. For the cache, it makes do. For large deltas, it waits its turn.
That third budget has since given way to [rooms](kept-memory.md).

| Pack | Time | Peak resident |
|---|---|---|
| one blob of 2 GiB | 7.9 s | 13 MiB |
| 2,000,000 blobs, 2 GiB in all | 8.7 s | 153 MiB |
| five versions of a 100 MiB file, as deltas | 1.6 s | 414 MiB |
| the same, with `GOMEMLIMIT=400MiB` | 1.7 s | 410 MiB |
| the same, collecting garbage before each result of 32 MiB or more | 1.7 s | 213 MiB |

One run each (two of the last) of the test binary alone, on a busy machine, so the times are rough:

    COPPICE_PACK=some.pack go test -run xx -bench ReceiveFile -benchtime 1x -cpu 2 ./internal/git/packfile

**A wrong guess.** Bounding the live objects was meant to be enough. It was not: the collector lets as much
again lie dead. Forcing a collection is crude, but an allocation of that size soon causes one anyway.

**What it costs.** A delta whose base or result is over 128 MiB is refused, with a message that says how to
send the file whole. Applying such a delta from disk would lift the limit, and was not built.
