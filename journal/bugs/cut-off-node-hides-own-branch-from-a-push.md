# A push that outlasted a cut was not shown its own branch

**Found by** a model testing 065f5527 from outside.

**How it showed.** A push went through a node that was cut off for a few seconds. `git push origin :` said "Everything up-to-date", and moved nothing.

**Cause.** The index gave up on its peers long before the shards did. The advertisement took that partial read for all of the caller's hints.

**Fix.** After a partial read, the advertisement is made again once the shards have answered. While the notes are partial, the owner tables name the caller's own refs.
If a shard is down too, the other shards' tables are asked.

**What was left** has [its own entry](push-across-a-cut-still-misses-its-branch.md).

**Cost.** While the index has no quorum, a push waits for it twice, and asks every shard.

**Test.** `TestAPushThatOutlastsACutHasItsHints` and `TestAPushIsShownItsOwnRefsWhileTheIndexIsAway`.
