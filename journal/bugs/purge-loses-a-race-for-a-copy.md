# A purge failed if a worker removed a standby copy first

**Found by** `TestAPurgeNamesEveryHolderAndHarmsNoOther`, once it had its 40 seeds again. Seed 18 failed now and then.

**How it showed.** On several shards, a purge hid the history, and then ended with "the record has changed". So it named no holders, and a repeat may no longer be able to.

**Cause.** The purge removes the copies that its pins no longer need, by their versions. A worker does the same, and the one that came second took the conflict for a failure.

**Fix.** `RenewCopies` reads again after a conflict. It costs nothing otherwise.

**Tests.** That test, and `TestARenewalOfCopiesDoesNotFailBecauseAnotherRemovedOneFirst`.
