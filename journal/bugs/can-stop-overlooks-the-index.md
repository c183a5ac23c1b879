# With one link cut, a node that `can-stop` let go stopped the indexer

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** Two of six nodes could not call each other, and a third was stopped. Pushes went on, but every short id got 503.

**Cause.** Only a shard's leader runs its indexer, which needs a majority of each partition's replicas. Some partitions lay on both the
stopped node and the far end of the link. Readers at either end lacked their majority too.

**Fix.** Durable writes, hinted handoff, and reads that lack a majority reach a replica that seems down [through another node](../detours.md).
It is still the replica that answers, so a miss is proof as before.

**Cost.** A read that lacks a majority may take 400 ms longer to fail. A node that starts beside a cut link still compares its partitions only with
those that it can call.

**Test.** `TestStrictEntriesAreWrittenAndMissesProvedWithAnyLinkCutAndAnyNodeStopped`.
