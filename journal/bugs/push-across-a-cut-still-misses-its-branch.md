# A push across a cut still missed its branch

**Found by** a model testing [an earlier fix](cut-off-node-hides-own-branch-from-a-push.md) from outside.

**How it showed.** One node of six was cut off for 4.3 s. Of 20 runs of `git push origin :` through it, 4 said "Everything up-to-date", and pushed nothing.

**Cause.** Links return one by one. Once trunk's shard answered, the advertisement made do with a part of the index and some of the owner tables.

**Fix.** It is made again for up to 4 s, until the index or every table has answered. It fails if the node is then cut off from every shard.

After a longer outage of both, a push still went on with what could be read.

It then [failed](../exact-listings.md) after those 4 s, unless one replica of the caller's hints answered. But that replica could not know of a hint that was written beyond a partition.
A model testing from outside found 8 of 8 such branches missing.

**What has ended.** [Rows](../rows.md) replaced the hints. A writer tells two of three places, and a reader hears from two or fails.

**What was left** in 0.5: six to eight nodes have only two sets of shards, A and B. Each home had a spare in the other's set, so a writer could use A alone and a reader B alone.
A partition did that, and so did two outages within 15 s. A fetch across a healing cut then pruned its user's own branch. We called it a limit, since a node that reaches only A cannot tell
a dead B from one that is cut off and has made the branch. That proof assumed that the push must succeed.

**Fix.** There is one spare, so any two of the three places meet. With two sets it is the one that 0.5 had beside the first home, so no key moved. Workers hand on what the other has.
A node of 0.5 that writes in an outage still has the bug, and until its notices are handed on, `fsck` may call a row wrong.

**Cost.** On six to eight nodes, a set that has lost its majority stops the half of all user names whose first home is there, by any URL, and every ref that one of them owns. Trunk often has such an owner.
To place three sets on six nodes would win that back. It was not tried. The tests that push while a shard is down now have nine nodes.

**Test.** `TestAPushIsShownARefThatWasMadeBeyondAPartition` and `TestAListingThatSucceedsHasEveryAcknowledgedRefAndName`.
