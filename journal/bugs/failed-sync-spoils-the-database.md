# A failed sync, a restart and a reboot spoilt a member's database

**Found by** reasoning from [the hole in the log](failed-sync-leaves-a-hole-in-the-log.md), and then shown on the real program. It is a loss, and 0.5 has it too.

**How it showed.** A lone node's disk failed the writes of the database's first two pages. The process ended, and was started again. Once the disk was well and had been mounted afresh,
the database was damaged, and no ref could be read.

**Cause.** A commit of bbolt's ends by writing one of those pages. After that sync had failed, the next start found the commit in the page cache. Its own first commit reused the pages of the one before,
which was the last that the disk knew of.

**Fix.** Before it starts, a member writes both pages again, and syncs them. Until that works it waits, and says why. Pebble's manifest is treated as the log is,
since Pebble would delete the files that an edit had replaced. By reasoning, that would only have cost a rebuild.

**What else was tried.** Writes failed for 3 s in all of the database, in all but it and the logs, and everywhere but the file system's journal. Pushes, a crash and a remount followed, twice over. None of about 70 acknowledged pushes was lost in any of the three.
We suspected that ext4 would lose a block that was written again after its first write had failed. It did not, so the rest of the database stays in the cache.

**Cost.** One more sync at each start of a member, and two at each start of a Pebble. A member whose first pages can never be written no longer takes a fresh copy by itself.

**Test.** `TestAMemberMakesItsLastCommitDurableBeforeItBeginsAnother` and `TestAManifestIsMadeDurableBeforeAnythingIsBuiltOnIt`, which need to mount a disk.
