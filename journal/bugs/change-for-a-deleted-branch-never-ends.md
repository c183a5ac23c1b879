# Change for a deleted branch never ends

**Found by** a model testing 065f5527 from outside.

**How it showed.** A change that had passed waited on after its branch was deleted, and its queue failed twice a second.

**Cause.** Only a merge of the change alone turned the missing branch into a drop. A change that had passed went straight to a batch, where that was a failure of the round.

**Fix.** A round that finds no branch drops its changes as `refused`. A trunk may still wait for its first commit.

**Test.** `TestTheChangesOfADeletedBranchAreDropped`.

**Cost.** None.
