# On full cores, a join or a rolling restart left landings waiting for a minute, and called conflicts "unknown"

**How it showed.** `twenty-four` broke `gentle` 50 times in a rolling restart, and in the next run 107 times in a join. Five nodes had a queue for trunk at once.

**Cause.** A gateway withdrew its change from a node that had been silent for 150 ms, and distrusted one that took 2 s to say that its queue was moving. Among 24 gateways
some always had, so queues raced. A withdrawn change lost its place, and was in doubt for good: a conflict could then only be reported as "unknown".
So was a change in the queue of a node that stopped, and one that conflicted in a batch whose swap, which it was no part of, had an unknown outcome.

**Fix.** A node must be silent for 0.9 s, and its offer stays open. A late answer about moving counts for nothing. A stopping node turns new changes away, and answers those
that it has. Only the changes of a swap share its doubt.

**Cost.** A landing leaves a frozen queue after 0.9 s, not 0.4 s, and one whose node gets no replies only once that node's read has failed. A conflict that was first
offered to a frozen node is answered, as "unknown", some seconds later than it was.

**Test.** `TestAChangeStaysWithAQueueThatIsSlowToSayThatItIsMoving` and the three after it, and `TestAConflictIsNotInDoubtBecauseTheRestOfItsBatchWas`, in `internal/service/mergequeue`.
