# After a snapshot was put back, a new repository took another's backups

**Found by** a model testing the fixes to the operator's tools from outside.

**How it showed.** A repository was created and backed up after a snapshot of the disks. Once that was put back, a new repository was let into its place, and `prune` deleted the only copy of the first.

**Cause.** A backup knew its repository by the cluster's id and a number, and the snapshot had the number given out again.

**Fix.** It also compares what the repository was made from: its random salt, and the backup that it was restored from. Earlier manifests have both, in their settings. Backups, prunes and mends share the one test.

**Test.** `TestARepositoryThatHasAnothersNumberIsRefusedItsPlace`.

**Cost.** None.
