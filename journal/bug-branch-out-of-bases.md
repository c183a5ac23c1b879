# Open: a branch that has run out of bases can be refused a large merge

**How it showed.** A branch other than trunk merged one large branch after another. After some dozens, a merge was refused: "it would
store far more than it sent". Nothing is lost.

**Cause.** Each [such merge](bug-merge-of-large-branch-refused.md) costs bases, of which a line may have 81 (I7). It must then copy, and a
push may write only 160 MiB more than it earns.

**Fix.** Only in part. A branch that a rule names in full, and keeps from being forced or deleted, is treated as trunk is. Its copies are
not charged, and it stops at 64 bases, so that others can still borrow it. Any other ref can be made again and again, and to exempt
those would let each tiny push store gigabytes.

**Cost.** Whoever may push to such a branch can make it copy anything that the repository holds.

**Test.** `TestABranchThatARuleKeepsForGoodCanMergeAnyNumberOfLargeOnes` in `internal/service/push`, and
`TestAnyBranchCanMergeAnyNumberOfLargeOnes`, which is expected to fail.
