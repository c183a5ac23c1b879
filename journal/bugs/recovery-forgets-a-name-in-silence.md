# A recovery forgot a name in silence

**Found by** a model testing from outside.

**How it showed.** After a recovery, `git fetch --prune` dropped a branch that had been fetched by name, and said nothing.

**Cause.** The notice came only beside a pack. We had thought that the only other way was to fail every caller.

**Fix.** One listing fails with the notice, if the user name has a name or a clone from before the loss. Each credential that was in use is told for itself.

**Cost.** After any recovery, each such caller has one fetch or push fail, in each repository that unlists a prefix. One whose very clone was lost is still told only beside a pack. `coppice resume` tells no one.

**Test.** `TestOneListingFailsForEachCallerThatMayHaveLostAName`.
