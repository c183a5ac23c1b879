# A restore whose last answer was lost failed when it was run again

**Found by** a model testing 065f5527 from outside.

**How it showed.** The repeat said that the repository already exists.

**Cause.** Only a hidden repository was taken for the same restore.

**Fix.** A repeat succeeds, and changes nothing, if the repository was restored from that backup and still has its refs. If any has moved, it says so and fails, or it would pass for a rollback.

**Test.** `TestAFinishedRestoreCanBeRunAgainUntilARefMoves`.

**Cost.** The repeat lists the refs.
