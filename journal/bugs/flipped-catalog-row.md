# A flipped bit on the catalog leader's disk was handed to a joining node, which kept it for good

**How it showed.** A new gateway listed a repository as empty, and acknowledged a push that no other node ever showed.

**Cause.** The catalog's head, rows and log had no checksums. After its first copy a node is sent only changes.

**Fix.** [The checksums beneath etcd's store](flipped-ref-name.md) cover every group. The read fails, the leader
steps out, and the node asks the next.

**Cost.** None beyond those checksums.

**Test.** `TestANewNodeIsNotGivenADamagedRowOfTheCatalog` in `test/operations/damage_test.go`.

**Found by** the review of bd82da2.
