# Restored change times out at once

**Found by** a model testing 065f5527 from outside.

**How it showed.** A waiting change in a restored repository was dropped as `timed_out` at once.

**Cause.** As in [a second run](rerun-check-times-out-at-once.md). The time for which no one could report was counted.

**Fix.** Neither a check's time nor a change's week counts from before the repository was last restored or undeleted.

**Test.** `TestACheckHasItsWholeTimeWheneverItIsAskedForAgain`, `TestAChangeFromAnOldBackupStillWaits`.

**Cost.** None.
