# An approval on one branch makes every queue need every shard

**Found by** a model testing from outside.

**How it showed.** With one shard of nine nodes down, branches that require only tests took changes of one commit, and none of twelve. Another branch required an approval. Release 0.5 does not have it.

**Cause.** It is the price of [keeping queuers for the whole repository](own-approval-counts-after-a-withdrawal.md). An admission reads and writes a note in the slot of each of its commits.

**Fix.** [Hinted handoff](../commits-keep-their-past.md#while-a-shard-is-down): what a shard cannot take is stored on two others, and whoever goes by an approval lists those hints first.

**Cost.** Each round of a queue with approvals lists one more range of every shard. Whoever builds on another's commit for some other branch during its shard's outage counts as its pusher.
A branch that itself requires an approval still needs its commits' shards, as does any in such a repository if under two other shards are up.

**Test.** `TestAChangeIsQueuedWhileItsCommitsShardIsDownAndItsPusherStillCannotApproveIt`.
