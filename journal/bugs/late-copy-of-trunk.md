# A writer that was paused after its swap put back a copy of trunk that named deleted packs

**How it showed.** A gateway was paused just after its swap of trunk, while trunk was compacted and the old packs were
deleted. It then wrote its record to the index. With trunk's shard down, pushes to other branches failed with "pack no
longer exists".

**Cause.** The copy was stamped when it was written, and in the index the later stamp wins.

**Fix.** A copy is stamped as its swap begins, which is before any later swap of the record can. A worker that renews
trunk's copy stamps it a second early, so that it still loses to a swap which is under way. That was not enough if the compactor's
copy was lost: the old copy was renewed only if it named the packs itself, and only trunk's got a recent stamp. Now any
copy from before a compaction gets one, before the packs are deleted.

**Cost.** None.

**Test.** `TestAWriterThatWasPausedAfterItsSwapPutsNoOldCopyOfTrunkBack` and
`TestNoLateCopyNamesDeletedPacksThoughTheCompactorsCopyWasLost` in `internal/maintain`.

**Found by** the review of bd82da2.
