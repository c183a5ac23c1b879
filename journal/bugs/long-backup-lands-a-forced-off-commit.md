# A long backup missed a force-push

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** During a backup that outlasted the grace period, a branch left a lent line by a fast-forward, and was then forced. The restored queue landed the forced-off commit.

**Cause.** The first line's pin passed for proof that no later pin had been reclaimed, though a lent line's pin outlasts those.

**Fix.** It is proof only within the grace period. Otherwise the backup [begins again](restore-drops-changes-for-no-force-push.md).

**Cost.** That second run, which keeps what the first copied.

**Test.** `TestARestoredQueueKnowsOfAForcePushWhosePinHasGone`.
