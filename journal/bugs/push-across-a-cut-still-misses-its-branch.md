# A push across a cut still missed its branch

**Found by** a model testing [an earlier fix](cut-off-node-hides-own-branch-from-a-push.md) from outside.

**How it showed.** One node of six was cut off for 4.3 s. Of 20 runs of `git push origin :` through it, 4 said "Everything up-to-date", and pushed nothing.

**Cause.** Links return one by one. Once trunk's shard answered, the advertisement made do with a part of the index and some of the owner tables.

**Fix.** It is made again for up to 4 s, until the index or every table has answered. It fails if the node is then cut off from every shard.

After a longer outage of both, a push still went on with what could be read.

It now [fails](../exact-listings.md) after those 4 s, unless one replica of the caller's hints that is up to date answers.

**What is left, and open.** That replica cannot know of a hint that was written beyond a partition. So a branch that its owner made on the far side, on a shard there, is not shown to a push on this side,
and `git push origin :` passes over it. A model testing from outside found 8 of 8 such branches missing.

So it does with a branch whose shard is down and which has no hint, because every replica was lost or its owner had not pushed for 90 days.

No node on this side can tell that from two dead nodes, with no such branch. To fail in both cases would have a dead shard stop every push of the callers whose hints share its nodes, about a quarter of them on six nodes.
Refs that are listed in their owner's own shard, by its log, would end this.

**Test.** `TestAPushIsShownItsOwnRefsThoughLinksReturnOneByOne` and `TestAPushFailsIfNothingCanSayWhichRefsAreItsCallers`. `TestAPushIsShownARefThatWasMadeBeyondAPartition` is expected to fail.
