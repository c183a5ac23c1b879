# A new branch brought back a deleted file

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** The old server got a branch that forked from within another. The mirror brought back a file that `coppice lfs delete` had removed.

**Cause.** Only the end of a walk kept a deleted file out, and a new cache lacked the tip at which this walk should have ended.

**Fix and cost.** Those of [recorded deletions](mirror-brings-back-a-deleted-file.md). A deletion from before format 4 has no record, and can still be undone in this way.

**Test.** The end of `mirror-brings-files-left-behind.txtar`.
