# A shared read passed on a stale reader's failure

- **Found by** a model reading the code of 065f5527.
- **How it showed.** Only in a test of the package: a reader with the pack's present nodes was told that it had no copy, which is what marks a pack as lost.
- **Cause.** Reads are shared by the pack's name, whatever nodes their first caller listed.
- **Fix.** A caller whose location differs reads again.
- **Test.** `TestAReaderDoesNotShareTheFailureOfOneThatAskedOtherNodes`.
- **Cost.** None.
