# A push of 3 KB overflowed a node's stack

**How it showed.** A commit came as a thin delta against a base that the node had only in its cache, and the base ceased
to be vouched for while the pack was resolved. The node died of a stack overflow, which no guard can catch.

**Cause.** The search for a missing base reads the pack's commits, to learn their parents. Reading that commit asked for
its base, which was now missing, and so began the same search again.

**Fix.** A search that is under way marks its context, and a read within it starts no other. A cached base is judged by
the time at which the pack's resolution began, so it cannot age out in between.

**Cost.** None.

**Test.** `TestACachedBaseMayAgeOrGoWhileItsPackIsResolved` in `internal/service/push`.

**Found by** the review of bd82da2.
