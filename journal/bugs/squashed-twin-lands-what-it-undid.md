# Squashed twin lands what it undid

**Found by** a model testing the fixes to the merge queue from outside.

**How it showed.** A change added a file and removed it again. It was squashed onto main and rebased onto a release branch. When work on that branch was sent to main, main got the file.

**Cause.** The fix of [another bug](commit-lands-twice-by-another-branchs-copy.md) left out the copy of the last commit as a twin, and landed the copy of the first, which the last undid.

**Fix.** A copy is no twin if what landed is a squash of more than it, as the messages show. Nor is it one if its edit cannot be made and taken back without the new commits before it. That happens without a squash too, when the first commit changed nothing on main and so left no trace. Such copies are treated as Git treats them.

**Test.** `TestAnotherBranchsCopiesOfASquashedChangeDoNotLandInPart` and `TestACopyThatUndoesACommitWhichIsToLandIsNotLeftOut`.

**Cost.** Two tree merges for each twin. As in Git, such copies undo a revert of their change.
