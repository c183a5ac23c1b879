# The merge of a branch that had backed out a fix took it off trunk

**Found by** a model testing from outside. The fix for [another branch's copies](commit-lands-twice-by-another-branchs-copy.md) caused it.

**How it showed.** A fix landed on trunk and on a release branch, which reverted it. A merge or squash of that branch removed the fix from trunk. Git's merge keeps it.

**Cause.** The merge base had each twin's edit, so the revert of the twin counted as a revert of trunk's copy.

**Fix.** If the branch still has all that the twins did, they are left out of the base, and the merge is Git's. Otherwise only what the change itself has undone of them is left out.
To decide twin by twin would be wrong: with a fix and its revert both twins, the base would keep the fix, and a commit that made it again would be lost.

**Cost.** A change with twins has its base made twice, and up to three more merges. A later edit of a twin's lines is again a conflict, as in Git.

**Test.** `TestABranchThatBackedOutItsCopyOfAFixTakesNoneOfItOffTrunk`, `TestABranchThatEditedItsCopyOfAFixConflictsAsInGit`.
