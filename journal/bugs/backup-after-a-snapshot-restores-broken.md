# After disks were put back, the next backup kept slices of the undone future

**Found by** a model testing 065f5527 from outside.

**How it showed.** The same commits were pushed again. The next backup passed `verify`, and its restored copy failed `fsck` and clones.

**Cause.** Slices were taken for the cluster's if their last root had the same id. But roots also store needs and covers, which name lines and positions.

**Fix.** A backup builds only on what the catalog remembers, and on nothing that 065f5527 wrote. A mend verifies any other slice before it uses it. See [the decision](../vouching-for-backups.md).

**Test.** `TestABackupKeepsNoSliceOfAnUndoneFuture`, `TestAMendPutsNoSliceOfAnUndoneFutureIntoALine`.

**Cost.** One full copy after the upgrade, and after each rollback. One change of the catalog for each checkpoint.
