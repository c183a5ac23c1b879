# Checked queue needs every shard

**Found by** a model testing 065f5527 from outside.

**How it showed.** While any shard was down, no checked queue landed anything.

**Cause.** A round began with a listing, which asks every shard, and ended at the first status or candidate that it could not read.

**Fix.** The listing may be partial, and only a whole one closes a queue. A change of which anything cannot be read sits the round out. Missing objects drop a change only if its ref is known to be gone. See [the decision](../queue-rounds.md).

**Test.** `TestAShardThatIsDownHoldsUpOnlyItsOwnChangesAndDropsNone`. `TestAQueueStaysOpenUntilAllItsRefsHaveBeenListed` guards the other side.

**Cost.** Those that shared a batch with such a change, or came after it, are tested in a new one.
