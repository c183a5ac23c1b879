# Stacked change lands and is dropped

**Found by** a model testing 065f5527 from outside.

**How it showed.** A change that had reached the branch under another change, or under a plain push, was still called waiting. It could then be withdrawn, or time out.

**Cause.** Rounds and withdrawals went by the change's own record, and the head names only the candidates that a swap landed.

**Fix.** Each round and each withdrawal looks the commit up on the branch, as itself or as a copy. A drop's swap expects the tip that was searched. See [the decision](../queue-rounds.md).

**Test.** `TestAChangeHasLandedOnceItsBranchHasIt`, `TestAChangeThatAPlainPushBringsJustBeforeItsDropIsNotDropped`, `TestAChangeThatItsBranchHasIsNotWithdrawn`.

**Cost.** One search in each round for each change whose branch has moved since it was tested alone, of what has come since. A withdrawal [may fail](withdrawal-needs-the-bucket.md) while that cannot be read.
