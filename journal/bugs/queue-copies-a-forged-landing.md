# The queue copies a forged landing

**Found by** a model reading the code.

**How it shows.** A commit that was forged with [a retired key](../retired-landing-key.md#what-is-left) is stored on some branch. A writer has the queue rebase it, and the change that it names then passes for landed.

**Cause.** The copy stands for all that the forgery did, under a signature that counts. The named commit is not at hand to be compared, and to drop the claim could land a true change twice.

**Fix.** The copy lists such claims in a second signed header, `coppice-unproven`, which its own copies keep. They count only if the tree has the edit, as the original's do.
A forged merge commit that a rebase left out gave its claim to the commit before it, with no header at all, so that one is now copied. A copy that 0.5 has made is still believed.

**Test.** `TestTheQueuesCopyOfAStoredForgeryDoesNotHaveAChangePassForLanded`.
