# `mend` gave up entries of the ref log that its backup had

**Found by** a model testing 065f5527 from outside.

**How it showed.** A branch had 121 entries at its backup, and then 120 more. After a loss and a mend, none of the 121 was left.

**Cause.** Lost packs were sought by id, and a pack of the log gets a new id when it is merged, refilled or restored.

**Fix.** If no piece has the id, the mend adds to that slot's archive all the rows that a restore would have, but for pieces that the archive still lists. Only then is the pack given up. The rows of a backup that the cluster does not remember may tell of undone updates, so such a backup adds none, and has nothing given up.

**Test.** `TestAfterAMendTheLogHasEveryEntryOfTheBackup`, `TestADoubtedBackupNeitherAddsToTheLogNorHasItGivenUp`.

**Cost.** One more pass through the backup's refs and log, and repeated rows until they expire. The step `mend-log` is new, and an older node refuses it.
