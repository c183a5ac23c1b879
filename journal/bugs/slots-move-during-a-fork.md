# Slots that moved after a resume took the kept history's pushes

**Found by** a model testing from outside.

**How it showed.** After `coppice resume` on an old disk, machines were added. `recover --keep` of the returning node then brought back 2 of its 24 branches, and `status` said healthy.

**Cause.** The controller added shards and moved slots while the shard might have forked. The new shards had the resumed side's records, in a later generation, so those won.

**Fix.** [No shard is added and no slot moves](../forks.md#what-waits-for-the-missing-node) while any group may have forked. A catalog cannot be kept if slots have left for shards that it lacks.

**Cost.** After a resume, a silent node with the `refs` role delays balancing, and `status` says so. Slots that 0.5 has moved stay moved, and the new shards may have deleted their packs: 15 of 24 branches, in two runs. `recover` warns of moved slots, but cannot count them.

**Test.** `TestNoShardIsAddedAndNoSlotMovesUntilTheMissingNodeIsHeard` and `TestACatalogIsNotKeptIfSlotsHaveLeftForShardsThatItLacks` in `internal/cluster/catalog`.
