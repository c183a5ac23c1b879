# A slow clone failed when its nodes were drained

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A clone failed with "node 2 has left the cluster", though every pack had three copies.
- **Cause.** A reader looked elsewhere only for packs that are large enough to be moved for balance. Drains and repair move all sizes.
- **Fix.** It also looks after any failure to read a pack that lists a node which is leaving, dead or gone.
- **Test.** `TestASlowReaderFindsASmallPackWhoseNodeWasDrained`.
- **Cost.** Such a failure costs a call to every pack node. A pack that compaction has replaced [is not moved](slow-clone-fails-when-compacted-and-drained.md).
