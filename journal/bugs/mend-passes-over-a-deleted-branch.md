# `mend` passed over the lost packs of a deleted branch

**Found by** a model testing 065f5527 from outside.

**How it showed.** `mend` passed and sent nothing. `ref restore` was then acknowledged, and every clone failed.

**Cause.** Only a marked pack is mended or avoided, and `fsck` visited no pin that lends nothing.

**Fix.** `fsck` checks the copies of each former line that may come back, marks what is lost, and warns. `mend` goes round again for those, and passes if its source lacks them.

**Test.** `TestTheLostPackOfADeletedBranchIsMarkedAndFailsNothing`.

**Cost.** A check also lists the pins, and reads a grace period's dropped history.
