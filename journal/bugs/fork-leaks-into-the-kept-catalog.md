# The side that was given up leaked into the kept catalog

**Found by** a model testing from outside.

**How it showed.** After `recover --keep`, the catalog had shards with no members, and nothing was served. In other runs a new machine got the id of one that had joined the other side, which then never joined again.

**Cause.** The controller began before its node's copy was replaced, and wrote what it had found there. And a resume and a recovery both leapt node and shard ids by 1,000, and so landed on the same ones.

**Fix.** The controller waits until its copy is of the history that it leads. A shard with neither members nor slots is dropped, which mends such a catalog. Ids leap at random, and 64 times as far in a recovery. A node whose id has another name joins again.

**Cost.** After a recovery a new node's id takes three bytes in a record, and not two.

**Test.** `TestAControllerDoesNotActOnTheCopyOfAnotherHistory`, `TestAShardOfAnotherHistoryIsNotMarkedAsFounded`, `TestAShardWithNeitherMembersNorSlotsIsDropped`, `TestTwoHistoriesGiveOutNoIDTwice` and `TestANodeWhoseIDIsAnothersJoinsAgain` in `internal/cluster/catalog`.
