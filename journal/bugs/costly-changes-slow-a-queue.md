# Many costly changes that succeed slow a queue (open)

**Found by** reading [the budgets](../queue-budgets.md).

**How it showed.** A large change waits for all of another credential's that came before it.

**Cause.** Each change has a budget, and no credential has one.

**Fix.** None. Credentials could take turns, but changes are promised to land in order of arrival. A quota of pushes bounds the harm.

**Test.** `TestAChangeWaitsForFewOfAnotherCredentialsCostlyOnes`, which is expected to fail.
