# After `recover`, the branches x and x/y could both be made, and then nobody could fetch

**How it showed.** A shard lost the markers of some new directories, whose branches were on another shard. A push of
`team-0` was then acknowledged beside `team-0/topic`.

**Cause.** A creation looks only at the marker in its own slot, and nothing made a lost marker again.

**Fix.** After [the fence](recover-reuses-positions.md), the controller scans every repository and restores the
markers. Until the catalog says that it has, a creation lists the refs below its name. A recovery can still bring back a
deleted `x` beside a later `x/y`, which `coppice fsck` reports.

**Cost.** One scan of all refs after each recovery. Until it ends, creating a ref needs every shard.

**Test.** `TestNoPushRestsOnWhatAnotherShardHasLost` in `test/operations`, and
`TestADirectoryWhoseMarkerARecoveryLostKeepsItsName` in `internal/repo/refdb`.

**Found by** the review of bd82da2.
