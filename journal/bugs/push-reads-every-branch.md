# An ordinary push read the records and packs of every other branch

**How it showed.** Beside 2,000 unrelated branches, a push of 100 commits on top of another branch read 2,009 records
and 2,009 packs, one after another. So did one commit on a trunk that had just moved, or had been force-pushed.

**Cause.** A push that misses an object takes in every ref that its caller was shown. Its prefetchers began with only
the ref's own line and trunk, so they missed what the plan had found. And the search for a commit went wide before it
tried trunk's own lines, whose commits are not in the index.

**Fix.** Prefetchers get the plan's lines, and take in no others. A commit is sought on trunk's present and former lines
first, and any other object on the lines of the pack's parents. A push that must still search widely opens the packs
side by side.

**Cost.** None.

**Test.** `TestAPushReadsNoBranchesThatItDoesNotBuildOn` in `internal/service/push`.

**Found by** the review of bd82da2.
