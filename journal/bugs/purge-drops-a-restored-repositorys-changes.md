# The purge of a repository dropped its restored copy's waiting changes

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** After a backup, `repo delete` and a restore, the changes of the copy were dropped as revoked, one grace period later.

**Cause.** The fix of `restored-change-outlives-revocation` tied them to their records. The purge removed those, since they opened only the original, and a
missing record means a revocation.

**Fix.** A copy remembers the repositories of this cluster that it descends from, and their credentials stay until it is purged too. They open nothing
meanwhile.

**Test.** `TestARepositorysCredentialsLastAsLongAsItsRestoredCopy`.
