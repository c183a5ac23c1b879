# A replaced version landed beneath its stack

**Found by** a model testing from outside.

**How it showed.** A commit was named by `-o change`, and amended. The change on top of it waited on, and landed the old version. The fix was dropped as a conflict.

**Cause.** Only a tip had that name.

**Fix.** A commit [keeps its name](../commits-keep-their-past.md) beneath other changes, and when it is pushed again. A revision under that option reads the queue twice.

**Test.** `TestAVersionThatWasNamedByAnOptionDoesNotLandBeneathItsStack`, `TestAChangeGrowsUnderItsNameBesideOthersOnItsFirstCommit`.
