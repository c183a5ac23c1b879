# The read of a view decoded and sorted every node's copy

**How it showed.** While five nodes joined five, such reads took 9% of the nodes' time, since more nodes are then asked.

**Cause.** The reader put all the answers in one list, and sorted that to count the copies of each entry.

**Fix.** Each answer is in order already, so the reader passes through them side by side, and through equal ones only once.

**Cost.** None.

**Test.** `TestAReadDoesNotDecodeEveryAnswerIntoMemory` and `TestAReadMarksJustTheEntriesThatNoQuorumHad` in `internal/store/index`.
