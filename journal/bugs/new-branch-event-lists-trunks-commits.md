# A new branch's event listed trunk's commits

**How it showed.** A model testing the fixes since 065f5527 from outside found it. Just after a landing through another node, 11 events of 12 listed the landed commit as the branch's own. An earlier fix had raised that from about 1.

**Cause.** That fix took a commit for new unless the branch borrowed trunk's copy of it. But a push may go by a stale record of trunk, and so did the sender.

**Fix.** The sender reads trunk afresh, and asks the ref log where it was at the time of the push. What was borrowed decides only if the log cannot.
So where there is no log, the push that makes a ref reads trunk afresh too. A commit that was borrowed from a third line, and that trunk has by now, is left out, and the event is `truncated`.

**Cost.** A read of trunk for each event but those that add one commit of their own. If trunk's shard is down, each waits 3 s and is `truncated`. With webhooks and no ref log, a push that makes a ref waits up to 250 ms for trunk's shard.
If that is not enough, it marks the ref's record. Should trunk then move before the event is sent, the event leaves out all that trunk has, and is `truncated`.
A node of 065f5527 shows that mark, `trunk-unread`, as a push option.

**Test.** `TestANewBranchListsNothingThatTrunkHadWhereverItIsStored`, and the tests that begin with `TestWithNoRefLog`.
