# A branch whose last pack was lost could not be force-pushed

**How it showed.** The guide says to force-push such a branch to history that has survived. That push failed with "the
server has lost part of this history".

**Cause.** To tell whether an update is a fast-forward, the push read the old tip, which was in the lost pack.

**Fix.** An update whose old tip is known to be lost counts as a force-push, and the rules for those apply. Any other
failure to read the tip still fails the push.

**Cost.** None.

**Test.** `TestABranchCanBeForcedOffWhicheverPackItHasLost` in `internal/maintain/mend`.

**Found by** the review of bd82da2.
