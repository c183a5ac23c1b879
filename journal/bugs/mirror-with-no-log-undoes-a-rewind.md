# With no ref log, a mirror undid a rewind

**Found by** reasoning about [the agreements](../mirror-agreements.md), and then shown on the real program.

**How it showed.** With the log off, a commit was pushed to both sides between two rounds, and forced off here. The next round brought it back.

**Cause.** An agreement excused a log that was not whole. The branch was back at the agreed tip, so it seemed never to have moved.

**Fix.** A branch that a person moved last is wound forward only if the log tells every move since the agreed tip, or its record is no later than its agreement. The API now gives an agreement's time.

**Cost.** If the log is off or has expired, a branch that has moved here since its agreement is held when the other side is ahead of it, until someone pushes that tip to both. A node of 0.5 gives no time, so through one a branch that has not moved is held too.

**Left.** A push and its undoing that both fall between a round's listing and its write of the agreement, or in a gap of the log that later entries follow.

**Test.** `mirror-with-no-log.txtar`.
