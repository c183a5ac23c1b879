# A push that outlasted a cut was not shown its own branch

**Found by** a model testing 065f5527 from outside.

**How it showed.** A push went through a node that was cut off for a few seconds. `git push origin :` said "Everything up-to-date", and moved nothing.

**Cause.** The index gave up on its peers long before the shards did. The advertisement took that partial read for all of the caller's hints.

**Fix.** After a partial read, the advertisement is made again once the shards have answered. While the notes are partial, the owner tables name the caller's own refs.
If a shard is down too, the other shards' tables are asked.

**What is left.** No push may fail for the index, or for another ref's shard. So a push is not shown a branch of a dead shard, if no index node that answers has its hint.
Nor is it shown one whose hint took over 250 ms to reach a quorum, until that arrives. `git push origin :` passes over such a branch.

**Cost.** While the index has no quorum, a push waits for it twice, and asks every shard.

**Test.** `TestAPushThatOutlastsACutHasItsHints` and `TestAPushIsShownItsOwnRefsWhileTheIndexIsAway`.
