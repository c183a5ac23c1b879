# A mirror spread a recovery's loss to the old server

**How it showed.** A model testing 18740ce7 from outside found it. After `coppice recover`, `--push` forced and deleted the last copy of the lost pushes.

**Cause.** An agreement outlived the loss of its ref's update, and passed for proof that someone had moved the ref back.

**Fix.** A recovery puts every [agreement](../mirror-agreements.md) in doubt, and the ref log must show the update. Otherwise the ref is held.

**Cost.** A force-push that had yet to go out at a recovery must be made there by hand. So must any deletion, if the log is off.

**Test.** `TestAnAgreementIsSureOnlyForItsWitnessesAndUntilARecovery`, `TestARefBelongsToTheSideThatLastMovedIt`.
