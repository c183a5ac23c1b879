# With no ref log, an old branch's event called trunk's commits distinct

**Who found it.** A model reading [the fix for new branches](new-branch-event-lists-trunks-commits.md).

**How it showed.** A branch took a commit that had just landed, through a node whose copy of trunk was stale. Trunk moved again before the event was sent, and the event called that commit `distinct`.

**Cause.** With no log, an event knows what trunk had only by what its ref borrowed. Only a push that made a ref read trunk afresh, so any other stored the commit again as its own.

**Fix.** With webhooks and no ref log, a push to any ref but trunk reads trunk afresh, or marks its record if it cannot. The event of a marked push reads trunk afresh too.
If trunk has moved since, it calls nothing that trunk has distinct, and is `truncated` where that is in doubt.

**Cost.** In such a repository, each push reads trunk's shard, and waits up to 250 ms for it. While that shard is down, each event waits 3 s and is `truncated`.

**Test.** `TestWithNoRefLogNothingThatAnOldBranchTakesFromTrunkIsDistinct`.
