# A revert beneath a squash was called landed, though trunk kept its target

**Found by** a model testing from outside. The fix for [changes that wait beneath a squash](change-that-waits-beneath-a-squash-is-dropped.md) caused it.

**How it showed.** A stack added a file and removed it, and trunk had a cherry-pick of the addition. Once the stack's squash had landed, the waiting removal was `landed`, and trunk had the file.

**Cause.** The edit was sought only in the tree that was pushed. In the merge, the addition and the removal cancel, as in Git's.

**Fix.** The tree that landed must have the edit too. Otherwise the change goes on waiting, and lands by itself.

**Cost.** Twice the comparisons. It errs towards no, if the branch has changed the same lines.

**Test.** `TestARevertHasNotLandedBeneathASquashThatLeftItsTargetOnTheBranch`.
