# A recovered survivor served no clone

**Found by** a model testing [an earlier fix](named-branch-listed-once.md) from outside. It was never released.

**How it showed.** After `coppice recover` on one node of three, a repository that unlists a prefix could not be cloned or pulled.

**Cause.** Such a fetch needed a quorum of the index for its hints. A recovery leaves the dead nodes among the index's replicas.

**Fix.** Once the shards have answered, a fetch waits 4 s for a quorum. If it can still read trunk, it then uses the replicas that answer.
Otherwise it fails, since the node may be cut off. A first try asked whether every shard seemed up, and the survivor still served no clone. See [the options](../named-refs.md).

**Cost.** Each such fetch takes 4 s longer until the index has a quorum again. A branch whose hint only the lost replicas had must be named again.

**How it ended.** That rule also let any long outage of the index shorten a listing. A name is now written to every healthy replica, so one that is up to date can answer alone after those 4 s.
Without one the fetch fails. Only a cluster that an operator has recovered, and so has accepted a loss, makes do with replicas that may be behind.

**Test.** `TestAfterARecoveryFetchesGoOnWithWhatIsLeftOfTheIndex` and `TestAListingIsWholeOrFailsThoughWhatIsLeftOfTheIndexLacksAHint`.

[Names](../names.md) have since moved to the shards' members, so a recovered shard answers for them at once. Those two tests went with the index.
