# `recover shard-1` from a node with an old catalog claimed the slots of a shard that had lost no member

**How it showed.** The survivor had been down while a second shard took half the slots. After its own shard alone was
recovered, it said that a branch of the second did not exist.

**Cause.** The recovered shard took the list of shards to ask from its node's copy of the catalog, however old.

**Fix.** It begins [the fence](recover-reuses-positions.md) through the catalog group first, which brings that copy
up to date.

**Cost.** A recovered shard waits for the catalog group, and `coppice status` says so.

**Test.** `TestARecoveryKeepsAShardThatItsSurvivorNeverHeardOf` in `test/operations`.

**Found by** the review of bd82da2.
