# The queue copies a forged landing

**Open.**

**Found by** a model reading the code.

**How it shows.** A commit that was forged with [a retired key](../retired-landing-key.md#what-is-left) is stored on some branch. A writer has the queue rebase it, and the change that it names then passes for landed.

**Cause.** The copy stands for all that the forgery did, under a signature that counts. The named commit is not at hand to be compared, and to drop the claim could land a true change twice.

**Test.** `TestTheQueuesCopyOfAStoredForgeryDoesNotHaveAChangePassForLanded`.
