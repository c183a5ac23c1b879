# After `recover`, a gateway's copy of trunk let a new branch rest on commits that were gone

**How it showed.** A recovery undid two pushes to trunk. Their author pushed a branch that had them, through a gateway
that had run throughout. It was acknowledged, and could not be cloned.

**Cause.** The lost record had the higher version, so its copies, in memory and in the index, won over the recovered
one.

**Fix.** A copy that was read before [the fence](recover-reuses-positions.md) is void, and the watermark refuses a
push that was planned on one.

**Cost.** After a recovery, pushes need trunk's shard until its record has been copied again.

**Test.** `TestWhatARecoveryLostFromTrunkCanBePushedAndLandedAgain` in `test/operations`.

**Found by** the review of bd82da2.
