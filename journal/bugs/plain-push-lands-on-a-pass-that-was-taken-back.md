# A plain push landed on a pass that was taken back

**Found by** a model testing from outside.

**How it showed.** A gateway paused between its read of the statuses and its swap. The branch moved after the failure had been acknowledged.

**Cause.** A retraction writes the queue's head, and only landings expected that.

**Fix.** A plain push to a checked branch opens the head, and expects it. That costs a read, often a write, and another try if a round writes the head first. Such a push is no longer forwarded to its leader.

**Test.** `TestAPlainPushDoesNotLandOnAPassThatWasTakenBack`.
