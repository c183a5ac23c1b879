# The caches went stale on a disk that was filling

**Found by** CI, where five tests of the caches failed, since earlier builds had left under 8 GiB of its disk free.

**Cause.** A cache stops growing well before its disk is full. But both rings then refused every entry, even one that would only replace another, so they kept what was old and missed all that was new.

**Fix.** A ring that may not grow ends its lap early. `.ci/run` empties Go's build cache first, since an empty cache on such a disk still takes nothing.

**Tests.** `TestACacheThatMayNotGrowStillKeepsItsLatestEntries`, `TestADiskTierThatMayNotGrowStillKeepsTheLatestBlocks`.
