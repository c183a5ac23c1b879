# Stalled readers' temporary files took no notice of a full disk

**How it showed.** By reading: one reader may have hundreds of fetches open, each with a rebuilt file of up to 32 MiB on a gateway's disk.

**Cause.** Every other large write stops short of the disk's reserve. These did not, so they could have taken the room that members of groups need.

**Fix.** A rebuilt file that would take some of the reserve waits in memory instead, under a memory permit. So does a plan of up to
half a million pieces. A larger plan, or a set of over 4 million ids, still goes to the disk, since a full node must serve reads.

**Cost.** On such a disk the file is rebuilt twice, and fetches of large files take turns.

**Test.** `TestALargeFileAndALargePlanWaitInMemoryIfTheDiskIsNearlyFull` in `internal/service/fetch`.
