# Full disks never freed a cut pack

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** 150 MiB of deleted history stayed on full disks for good, because 3 MiB of its pack were live.
- **Cause.** Only a trim freed such a pack, and a trim writes a new one, which full nodes refuse.
- **Fix.** A trim that finds no room replaces the extents that hold only hidden entries with holes, in one swap. The old extents are pinned for slow readers, and then swept. The pack gets a new name, so no cache mixes up the two. To let a trim draw on the reserve was the other option: a small disk has 16 MiB to give, and what must be copied may be far more.
- **Test.** `TestFullDisksFreeWhatWasCutFromAPackWithoutWritingAnother`.
- **Cost.** Holes need format 4. Up to two mixed extents and the index stay until there is room. Such a pack still weighs as live in a forfeit, so it waits out the grace period, and a stranded borrower still needs room to be rebuilt.
