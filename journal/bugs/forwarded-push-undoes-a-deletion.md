# A forwarded push undoes a deletion

**Found by** a model testing from outside.

**How it showed.** A shard's leader was paused with a forwarded creation, and then its gateway was too. The user pushed again elsewhere, and deleted the branch. The leader woke first, and the branch was back.

**Cause.** Only the gateway can void a ticket or see that its client has left, and the ref's absence had recurred.

**Fix.** The creation meets the deletion's [tombstone](../late-requests.md#a-creation-that-is-paused-before-its-swap), and a leader then leaves the push to its gateway. No clock has a part in that.
A gateway also tells the leader when the push was sent, so that a late update is declined if its ref was put back.

**Test.** `TestACreationThatIsPausedJustBeforeItsSwapUndoesNoDeletion` and `TestALateUpdateTakesNoRefThatWasPutBack`.
