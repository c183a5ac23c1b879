# Many costly changes that succeed slow a queue

**Found by** reading [the budgets](../queue-budgets.md).

**How it showed.** A large change waits for all of another credential's that came before it.

**Cause.** Each change has a budget, and no credential has one.

**Fix.** Credentials take turns at the large changes, which the usual ones already overtook. Each credential's own keep their order. To refuse past a budget would have failed a fleet's sound pushes.
Usual changes are served as before, each within its small budget.

**Test.** `TestAChangeWaitsForFewOfAnotherCredentialsCostlyOnes`, `TestACredentialsCostlyChangesKeepTheirOrderAndAreNotStarvedByNewcomers`.
