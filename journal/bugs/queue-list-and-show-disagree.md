# `queue list` and `queue show` disagreed

**Found by** a model testing the fixes to the merge queue from outside. The fix for [changes that come by a push](dropped-change-comes-by-a-push.md) caused it.

**How it showed.** After a plain push of a dropped change, `queue show` said landed, and `queue list --ended` said dropped.

**Cause.** The branch was searched only when one change was asked for.

**Fix.** A page of the list goes through the same function. It amends only a commit's latest outcome, or one that was queued again would be listed as landing twice.

**Cost.** A page with drops costs two reads, and a search of the branch for each drop. Nothing is saved, so no event of the queue tells of it.

**Test.** `dropped-change-comes-by-a-push.txtar`.
