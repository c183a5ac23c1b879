# An approval on one branch makes every queue need every shard

**Found by** a model testing from outside.

**How it showed.** With one shard of nine nodes down, branches that require only tests took changes of one commit, and none of twelve. Another branch required an approval. Release 0.5 does not have it.

**Cause.** It is the price of [keeping queuers for the whole repository](own-approval-counts-after-a-withdrawal.md). An admission reads and writes a note in the slot of each of its commits.

**Open.** To skip the note would open that hole again, and [its remainder](own-approval-counts-if-queued-before-the-rule.md) calls for more notes. Not tried: keep what cannot be written in the change's record, for rounds to write.

**Test.** [A script](../../test/bugs/approval-elsewhere-makes-a-queue-need-every-shard.sh), which is expected to fail.
