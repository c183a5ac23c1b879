# An overload of the shards collapsed, and admission did not see it

**Found by** `coppice bench`, at the whole target on 24 machines.

**How it showed.** After three minutes most fetches missed, as did 17% of pushes. Two minutes at half the load did not end it.

**Cause.** A listing gave up its permit before it waited to write a name, so no queue grew and nothing was shed. Merges were written after their clients had left, bundles were evicted meanwhile, and full leaders handed pushes back.

**Fix.** [A request keeps its permit, in the window of the latest shard that it needs](../lateness.md). It has not been run on those machines again.

**Cost.** While a caller's home or trunk's shard is swamped, even a fetch that would not have needed it is shed.

**Tests.** `TestASlowHomeShedsItsOwnUsersAtTheirFirstRequestAndIsSoonAsBefore`, `TestAFullLeaderHasItsGatewaysWaitInTurnAndHandsNothingBack`, `TestReadsAndMergesWhoseCallersHaveLeftAreNotSent`.
