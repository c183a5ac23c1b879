# A push did without its caller's names

**Found by** a model testing [names](../names.md) from outside. Under faults, 28 advertisements of 767 lacked the caller's last name.

**How it shows.** While the shard of a user's home slot is down, a push is not shown the others' branches that it named before. So `git push origin :` exits 0 without them, and a lease says "stale info".
For a moment after the shard returns, the same is true of those that it named meanwhile. Its own refs are shown, and a push that names its ref is refused only once.

**Fix.** [Names now lie at two homes](../names-in-the-log.md), in different failure domains, as rows do. A push reads two places, or fails.

**Tests.** `TestAPushIsShownItsLatestNamesOrFails`, `TestADeadShardNeitherStopsNorHidesAName` and `names-outlast-a-shard.txtar`.
