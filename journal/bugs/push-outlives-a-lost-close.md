# A push outlives a close that is lost

**Open.**

**Found by** a model testing from outside.

**How it shows.** A push waits at a paused node, and its client's machine dies, or a proxy hides the close. The user queues a new version of the change, or pushes and deletes the branch.
The node wakes, and the old push replaces the new version, or creates the branch again. So does a creation that is paused between its last question and its swap, if the branch was deleted and not purged.
A `coppice cache` hides the close of a write that it is paused in the very act of sending.

**Cause.** Git sends only a ref's old tip, and for a creation or a change that is zero. The late push is then the same bytes as one that the user makes again on purpose, which must work.

**What was tried.** See [late-requests](../late-requests.md). Stock Git returns nothing of an advertisement that could carry a state.

**Test.** `TestAChangeWhoseCloseNeverArrivesDoesNotReplaceItsFix`.
