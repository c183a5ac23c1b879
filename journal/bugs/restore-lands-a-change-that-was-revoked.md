# A restore into the same cluster landed the change of a revoked token

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** A token queued a change, a backup ran, and the token was revoked. In the restored copy the change waited again, and landed.

**Cause.** A record that was revoked looked like one that the backup had not brought.

**Fix.** If the cluster still has the repository that was saved, its records were here, so a missing one was revoked. In another cluster, or once the original
is purged, nothing can tell, and whoever restores still vouches for the changes. Epitaphs have since closed the second gap: see `restore-after-a-purge-lands-a-revoked-change`.

**Test.** `restored-change-revoked.txtar`.
