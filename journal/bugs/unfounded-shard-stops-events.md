# A shard that was never founded stopped every stream of events

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** One of three joining machines failed before its new shards were founded. No stream opened, and `status` said that the cluster was
down.

**Cause.** A shard is in the catalog from when it is placed. Streams, the balancer and the health all waited for every shard there.

**Fix.** They go by `State.ShardsInUse`, which leaves out a shard that is not founded and has no slots. Such a shard makes the cluster degraded.

**Cost.** None.

**Test.** `TestAShardThatIsYetToBeFoundedStopsNoWatchOrMigration` and `TestAShardThatIsYetToBeFoundedDoesNotMakeTheClusterDown`.
