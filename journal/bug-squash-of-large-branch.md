# Open: the squash of a large branch can be refused

**How it showed.** A branch with a file of 167 MiB was accepted. Its squash was pushed from a clone that had bitmaps, and refused:
"it would store far more than it sent".

**Cause.** With bitmaps, Git leaves out every object that a listed ref reaches. The squash does not descend from the branch, so
its line cannot borrow the file, and must copy it. A push may write only 160 MiB more than it earns.

**Fix.** Only in part. A trunk that cannot be forced or deleted takes each object once, so its copies are no longer charged. Nor are those of
[a branch that a rule keeps for good](bug-branch-out-of-bases.md). Any other ref can be made again and again, and to exempt those would let each tiny push store gigabytes. To borrow the branch's line would keep
its dropped commits from being reclaimed.

**Cost.** Whoever may push to trunk can make it copy, once, anything that the repository holds. The remedy for other branches is
to send the objects, with `pack.useBitmaps=false`.

**Test.** `TestTrunkCanTakeTheSquashOfALargeBranch` and `TestATrunkThatCanBeDeletedPaysForWhatItCopies` in `internal/service/push`, and
`TestAnyBranchCanTakeTheSquashOfALargeOne`,
which is expected to fail.
