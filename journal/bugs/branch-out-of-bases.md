# A branch that had run out of bases was refused a large merge for good

**How it showed.** A branch other than trunk merged one large branch after another. After some dozens, a merge was refused: "it would
store far more than it sent". Nothing was lost.

**Cause.** Each [such merge](merge-of-large-branch-refused.md) costs bases, of which a line may have 81 (I7). It must then copy, and a
push could write only 160 MiB more than it earned.

**Fix.** A branch that a rule names in full, and keeps from being forced or deleted, is treated as trunk is. Its copies are
not charged, and it stops at 64 bases, so that others can still borrow it. Any other branch's copies are
[paced, as a squash's are](squash-of-large-branch.md).

**Cost.** Whoever may push to a branch with such a rule can make it copy anything that the repository holds.

**Test.** `TestABranchThatARuleKeepsForGoodCanMergeAnyNumberOfLargeOnes` and `TestAnyBranchCanMergeAnyNumberOfLargeOnes` in `internal/service/push`.
