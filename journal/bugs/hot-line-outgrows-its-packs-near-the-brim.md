# On nearly full disks, a line grew past its bound on packs

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** Three disks had 95 MiB free, and one branch got pushes of 120 KB. Each was taken, and each logged that the line had too many packs.

**Cause.** A compaction is a large write, and those stop 32 MiB before small ones. A push only logged that failure.

**Fix.** The push then merges the longest run that makes a small pack. If no two packs do, a push that would add a 65th is refused for space.
To let any compaction use those 32 MiB was rejected by reasoning: one that did not fit would stop every other branch's small pushes.

**Cost.** Such a branch takes no commits until the disks take large packs again. It can still be deleted.

**Test.** `TestALineKeepsItsBoundOnDisksThatTakeOnlySmallPacks`.
