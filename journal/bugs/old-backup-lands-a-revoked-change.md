# A restore of an old backup landed a revoked token's change

**Found by** a model testing the fixes to restores from outside. The fix for `restore-after-a-purge-lands-a-revoked-change` caused it.

**How it showed.** 065f5527 queued a change, made a backup and revoked the token. After the upgrade and 32 more backups, the first was restored, and the change landed.

**Cause.** A backup that the original did not remember was taken as proof that its disks had been put back. But it remembers only the last 32.

**Fix.** That now takes evidence that the backup was not displaced: the list has room, or has a backup that ended earlier.
To compare ids was a wrong guess: each place numbers its own backups.

**Test.** `TestABackupThatLaterOnesDisplacedStillHasItsOriginal`.

**Cost.** If disks were put back by about 32 backups or more, counting those made since, a restored change whose token is missing is dropped as revoked, and must be pushed again.
