# Machines that joined after a disk snapshot spoilt the restored cluster

**Found by** a model testing from outside. 0.5 has it too.

**How it showed.** Three nodes were put back from disk snapshots. Three that had joined since were started with their folders. Listings then gave the abandoned tips of half the branches at random, and `status` said healthy.

**Cause.** The restored catalog gave out the same ids of shards again, on the same nodes. The old shards of those ids were taken for new ones, and still owned slots.

**Fix.** A node that enrols names the highest shard that it has data of. If the catalog has yet to give that id out, it leaps past it. The old shards then never run.

To set a forgotten node's shards aside would free their room too. But a node is also forgotten on one side of a fork, and the side that an operator keeps may need them.

**Cost.** The old folders stay until an operator deletes them. A cluster that is already spoilt is not mended, and must be restored again.

**Test.** `TestNoNewShardGetsTheIDOfOneThatAJoinerStillHas`.
