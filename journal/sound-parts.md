# Searching lines that are sound only in part

**Problem.** After `coppice mend` from a clone, every short id got status 500 for an hour. The salvage leaves trunk's old line in a pin, with its lost packs,
and the search for a short id opened all of them. Every test and fault run had a grace period of seconds, so the pin was gone before anyone looked.

We then tried every kind of read with the default grace period, and found more of the kind.

| After | What failed |
|---|---|
| a mend | Every short id, in the API and in archives. |
| a mend that had to keep a deleted branch which no clone has | Also any id that does not exist: 500, and not 404 or "not our ref". The gap cannot be hidden while that branch can be restored. |
| a recovery | A fetch by id, or `git/trees`, of a sound commit on a severed line, even after that branch was deleted. Also a fetch of an id that does not exist. |

**Chosen.** A search by id opens a record's line through `objectdb/sound.go`. That stops before hidden and severed roots. For a salvaged line it gives the
line that the salvage made, once it has found the old tip there and no lost pack. Any other lost pack still fails a miss.

| Considered, and not chosen | |
|---|---|
| Pass over the lost packs of every pin, or of every pin that was not discarded | After a recovery or a restore, trunk borrows most of its history from such a pin. A commit there would be called absent. |
| Cut every pin at its first loss | The same commits could no longer be read, though their own packs are there. |
| Have the mend hide every gap | A worker shows again what a restorable pin borrows, and the pack may yet come back. |

A short id that matches one commit is resolved though a former line has a lost pack, as Git does with a pack that it cannot read.

**Fault runs.** The first run of `disasters-grace` failed: after the fifth disaster, one `coppice mend` did not end in 270 s. Other work had the machine's 32 cores at a load of 370,
pushes waited a minute, and `fsck` alone then took 19 s. The second, with the same seed and a load of 60 to 190, passed, and that mend took about a minute.

Left as they were: a push's own search, which needs hidden bases and already skips what is lost or severed, and `fsck` and the mend, which look for damage.
A worker that removes a dropped line's index entries stops at a lost pack. The entries that it leaves lead to nothing, and cost only space.
