# A commit landed twice on a branch that borrowed another copy of it

**How it showed.** A fix had landed on trunk and on a release branch. A third branch reached trunk's copy, and only borrowed the
other. The fix landed there again, after it had been undone.

**Cause.** The search for a landed copy stopped at the first that it found, even if the branch did not reach that one.

**Fix.** Each of the branch's lines is searched.

**Cost.** None.

**Test.** `TestACopyThatABranchOnlyBorrowsDoesNotHideOneThatItReaches` in `internal/service/mergequeue`.
