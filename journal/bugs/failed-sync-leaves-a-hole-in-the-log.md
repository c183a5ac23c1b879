# A failed sync left a hole in the log

**Found by** reasoning, and then shown on the real program. It is a loss.

**How it showed.** A lone node ran on ext4, over a loop device whose store was full for some seconds. Its member stopped at the failed sync, and started again.
With room back, five pushes were acknowledged. Once the disk had been mounted afresh, they were gone: 3 runs of 3. With the failed write inside one page, the next write covered it, and nothing showed.

**Cause.** Linux keeps the pages that it could not write, and counts them as clean. The member read them from the cache, and logged more behind them. No later sync wrote them.

**Tried first.** To drop the cache before reading. The blocks whose write had failed then gave an I/O error, so the lone member counted as damaged, and served nothing.

**Fix.** Before it starts, a member reads its log's last file, drops the cache, reads it again, and writes and syncs whatever differs. Such entries are as good as ones whose sync was slow.

**Cost.** Each start of a member reads 16 MiB twice, most of it unwritten, and syncs twice. [The database had a hole of its own](failed-sync-spoils-the-database.md). [The packs' segments had the same hole](failed-sync-of-a-pack-loses-pushes.md).

**What that broke,** as a model testing from outside found: if the write failed with EIO, the member took its sound log for damaged, and never looked again. Such a failure now only delays its start.

**Test.** `TestALogThatCannotBeSyncedIsNotTakenForDamaged`, and `TestAMemberMakesDurableWhatOnlyThePageCacheHasOfItsLog`, which needs to mount a disk.
