# The merge of a large branch was refused for good

**How it showed.** A branch with a file of 166 MiB was accepted, and its merge into trunk was refused: "it would store
far more than it sent". So was a shared branch's merge of a trunk that had been force-pushed.

**Cause.** A fast-forward always kept its line. A shared line borrows only from lower ranks, so it copied all that it
merged, and a push may write only 160 MiB more than it earns.

**Fix.** A plan for a shared line stops once it has 128 MiB to copy, and the push plans again on a new line, which
borrows the old one and the lender. If that would copy as much, the first plan stands. Trunk runs out of bases after 32
such merges, and its copies are then not charged. To charge for no copy at all would let any tiny push store gigabytes.

At first only the plans of shared lines stopped so. But a few such merges take a line past its usual bound on bases, and the new line
that a force-push or a recovery calls for then copied all the lines before it, and was refused. Now any plan stops, and takes more bases.

**Cost.** Each such merge gives the ref two more bases. Whoever may push to a trunk that is out of bases can make it
copy a branch of any size.

**Test.** `TestTrunkCanMergeAnyNumberOfLargeBranches`, `TestASharedBranchCanMergeATrunkThatWasForced` and
`TestABranchThatHasMergedLargeOnesCanStillTakeANewLine` in `internal/service/push`.

**Found by** the review of bd82da2.
