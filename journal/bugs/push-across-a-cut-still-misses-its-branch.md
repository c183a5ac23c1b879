# A push across a cut still missed its branch

**Found by** a model testing [an earlier fix](cut-off-node-hides-own-branch-from-a-push.md) from outside.

**How it showed.** One node of six was cut off for 4.3 s. Of 20 runs of `git push origin :` through it, 4 said "Everything up-to-date", and pushed nothing.

**Cause.** Links return one by one. Once trunk's shard answered, the advertisement made do with a part of the index and some of the owner tables.

**Fix.** It is made again for up to 4 s, until the index or every table has answered. It fails if the node is then cut off from every shard.

After a longer outage of both, a push still went on with what could be read.

**How it ended.** It now [fails](../exact-listings.md), after those 4 s.

**Test.** `TestAPushIsShownItsOwnRefsThoughLinksReturnOneByOne` and `TestAPushFailsIfNothingCanSayWhichRefsAreItsCallers`.
