# Overlapping repeat lands twice

**Found by** a model testing 065f5527 from outside.

**How it showed.** A commit that was sent again while the first try was under way landed twice with `merge`, or waited twice for checks.

**Cause.** Each try had its own date and id, and the search for an earlier one came before either was visible.

**Fix.** The first try stores its date in the branch's slot, under a hash of the request, and the others take that. They are then one commit, which both queues land once. A second search would still race, and a rounded date would only make the race rarer.

**Test.** `TestEveryTryOfARequestToAQueueMakesTheSameCommit`.

**Cost.** A read and a swap for each commit to a queue that gives no date, and a record for a day. It lies among the outcomes, where nodes of 065f5527 only expire it, so the format stays.
