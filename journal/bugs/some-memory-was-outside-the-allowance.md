# Administrators, queued changes and large plans were outside the allowance of memory

**Found by** reading the code.

**How it showed.** Only in tests. A step of a backup took any message of up to 256 MiB uncounted, and a node queued up to 384 MiB of changes beside its allowance.

**Cause.** The wrapper gave an administrator's routes no budget. A change's sender is charged on its own node, and not on the queue's. A large plan paid only once it was made.

**Fix.** The wrapper no longer runs anything without a budget. An administrator's has no limit but the allowance, and takes no turns. `fsck` pays for its caches when it begins,
since a charge that failed midway would pass for damage. A queue counts each change, and a plan counts its pieces as it grows.

**Cost.** A node that is out of memory refuses a backup's step, a repair or a landing as an overload. A salvage must fit seven eighths of the allowance, which is 1.4 GiB on a node of 4 GiB.

**Test.** `TestEveryRouteChargesForWhatItMakesOfABody`, which now walks every route; `TestQueuedChangesCountAgainstTheNodesAllowance`; `TestALargePlanIsChargedAsItGrows`.
