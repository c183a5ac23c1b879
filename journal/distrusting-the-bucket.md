# Distrusting the bucket

**Problem.** We believed whatever the bucket said, and whatever address a node was given. Through `test/lyingbucket`, the
old code committed four of four uploads that were dropped or had a bit flipped, and failed a read whose body was cut
short. An object that was copied without its metadata read as damaged.

**Checksums inside the object.** They were in metadata, or in a second object, so that a presigned URL would give exactly
the pack. But no client is ever sent to a stored pack, only to a copy under `downloads/`. So a stored pack is now sealed as on a node, which
deleted both other forms and their cache. The copies for download stay plain; Git checks those itself.

**Reading back.** An upload is read back whole before it counts, and compared with an MD5 of each part. That doubles the
bytes that a move to the bucket transfers. An ETag or a `HEAD` would be cheaper, but is again only the engine's word. What this
does not catch is an engine that loses an object after serving it once. The listing finds that within a grace period, and
the scrub finds changed bytes within 168; by then the nodes' copies may be gone, and it takes a clone to [mend](mending.md).

**Telling that the bucket has moved on.** A cluster restored from older folders deleted the bucket's newer packs as orphans.

| Considered | |
|---|---|
| Never delete a pack whose epoch is above the cluster's | The restored cluster's epoch catches up by itself. |
| Keep the highest epoch in a marker | The same, if the bucket cannot be reached while it does. |
| **A serial number that rises only while the marker is in order** | Chosen. A catalog that is behind stays behind. |

It rises once a tick, so folders that are less than one tick (at most 30 s) older than the bucket go unnoticed. Raising it for each upload
would close that, at the price of a write to the root group for every pack.

**A hung bucket.** A circuit breaker would free the slots too, but must call a slow bucket either down or up, and a slow
one fills the slots just as well. So a request that has waited 100 ms moves to a lane of its own instead.

## Finer points, as built

While the bucket is out of order, the
packs that come after a line's last one in the bucket are compacted on the nodes. A search that finds one of the
bucket's packs uncached opens the rest at once, and a search that finds the bucket down does not go on to other lines.
