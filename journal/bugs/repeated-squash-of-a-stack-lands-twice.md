# A repeated squash of a stack landed twice

**How it showed.** A model testing the fixes since 065f5527 from outside found it. Under a renewed token, the repeat of an API commit that had been squashed with its parent landed again, and undid its revert.

**Cause.** The date that all tries share was kept by credential, and only for a day. The search for an earlier try took the date from the landed commit, but a squash has the author line of its first commit.

**Fix.** The credential is no part of the request. A commit that is to be squashed with its parent takes the parent's date, so the search can rebuild its id at any later time. Trying every second since the parent would have cost 86,400 hashes for each day and each similar commit.

**Cost.** A squash reads the branch and its parent once more. If the parent lands first after all, the commit is left with the parent's date as its author's.

**Test.** `TestARepeatThatWasSquashedWithItsParentDoesNotUndoItsRevert` and `TestARepeatUnderARenewedTokenQueuesNoOtherCommit`.
