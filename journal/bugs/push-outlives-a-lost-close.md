# A push outlives a close that is lost

**Fixed in part.**

**Found by** a model testing from outside.

**How it shows.** A push waits at a paused node, and its client's machine dies, or a proxy hides the close. The user queues a new version of the change, or pushes and deletes the branch.
The node wakes, and the old push replaces the new version, or creates the branch again. So does a creation that is paused between its last question and its swap, if the branch was deleted and not purged.
A `coppice cache` hides the close of a write that it is paused in the very act of sending.

**Cause.** Git sends only a ref's old tip, and for a creation or a change that is zero. The late push is then the same bytes as one that the user makes again on purpose, which must work.

**Fix.** Stock Git returns nothing of an advertisement that could carry a state ([late-requests](../late-requests.md)). But no request is meant for a state that arose after it was sent, and the node can tell
when that was: the kernel receives while a process is paused, an SSH session begins before its push, and a cache sends a request's head before it last looks for the close.
A request that is 2 s old replaces no version that was queued since, creates no ref that was deleted since, and deletes none that was pushed to since. Through a proxy that hid the close, the node paused or the body held up, four cases of four showed before, and none after.

A model testing from outside found two gaps in that. A push that overflowed the socket's buffer looked fresh, so its age is now taken before its body is read. And a late push undid a withdrawal, which is now refused too.

A creation that was paused between that check and its swap, at its gateway or [at a shard's leader](forwarded-push-undoes-a-deletion.md), now meets [a tombstone](../late-requests.md#a-creation-that-is-paused-before-its-swap), and asks again.
A late update is refused if its ref has left the old tip and been put back.

**Cost.** One system call for each push, and a read of the ref's pins for a creation that is late. Cluster time decides these refusals, so a skew can refuse a slow push that closely follows a deletion. It can be made again.

**Still open.** A request that has not yet reached the node's kernel: a proxy keeps all of it back, or the whole machine is paused. [No server can tell](../late-requests.md#what-no-server-can-tell) that from a push that is made again on purpose.

**Tests.** `TestAWriteThatWaitedAtAPausedNodeUndoesNothingDoneMeanwhile`, `TestAPushThatOverflowedThePausedNodesSocketUndoesNoDeletion`, `TestAPushThatWaitedUndoesNoWithdrawalThatCameMeanwhile`,
`TestACreationThatIsPausedJustBeforeItsSwapUndoesNoDeletion` and `TestALateUpdateTakesNoRefThatWasPutBack`. `TestAChangeWhoseCloseNeverArrivesDoesNotReplaceItsFix` is marked, for what is open.
