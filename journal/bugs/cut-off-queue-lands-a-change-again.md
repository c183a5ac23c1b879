# A queue that was cut off lands a change again

**Found by** a model testing from outside.

**How it showed.** A second queue landed a change, which was then forced off trunk and purged. The first queue's cut ended, and it landed the change again.

**Cause.** A cut link does not carry a cancellation. The queue's only guard was to find the change on the branch.

**Fix.** An offer names the line that its branch was on, and lands on no other. A gateway whose client still waits offers it again. That is one optional field, and no read.

**Tests.** `TestAnOfferThatWasHeldUpDoesNotLandWhatHasBeenForcedOff`, `TestAChangeFollowsAForcePushOnlyWhileItsClientWaits`.
