# After a mend, the merge queue landed a reverted patch again

**How it showed.** Trunk had taken a patch and reverted it, and was then mended in another order. A change with the same
patch was landed with it, where `git rebase` leaves it out, until the node restarted.

**Cause.** The queue caches the patches of stored commits by line and position, and mending had given those positions to
other commits.

**Fix.** The key has the line's count of mends.

**Cost.** None.

**Test.** `TestARevertedPatchIsLeftOutThoughMendingHasMovedIt` in `internal/service/mergequeue/upstream_test.go`.

**Found by** the review of bd82da2.
