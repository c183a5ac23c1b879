# Reading the snapshot of an unrelated trunk panicked

- **Found by** a model reading the code of 065f5527.
- **How it showed.** Only in a test of the package, after trunk was forced to a history with no common commit and some of the same files.
- **Cause.** What is copied from the old line's snapshot counts as borrowed, and the reader took the line's last base, of which it had none.
- **Fix.** The reader takes that for a miss, and reads the line.
- **Test.** `TestASnapshotThatWasCopiedFromAnUnrelatedTrunkIsRead`.
- **Cost.** Those objects are read from the line.
