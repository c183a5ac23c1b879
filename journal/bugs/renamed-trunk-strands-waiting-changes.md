# Renamed trunk strands waiting changes

**Found by** a model testing 065f5527 from outside.

**How it showed.** After `repo rename-trunk`, waiting changes landed on the old branch alone, and `queue wait` could not find them.

**Cause.** The rename knew nothing of the queue, and `queue wait` asked each time for the trunk of the moment.

**Fix.** A rename is refused while changes wait, and tells of any that came during it. A push always prints `--branch`, and `queue wait` keeps to the branch of its first answer. To move the changes would take a transaction across slots.

**Test.** `TestTrunkIsNotRenamedWhileChangesWaitForIt`, `TestAWaitRidesOutAFirstFailureAndKeepsToItsBranch`.

**Cost.** A trunk's queue must be empty for a rename.
