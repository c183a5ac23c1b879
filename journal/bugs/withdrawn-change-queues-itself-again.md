# Withdrawn change queues itself again

**Found by** a model testing 065f5527 from outside.

**How it showed.** A change that was pushed once and withdrawn was back in the queue, after its gateway had lost one reply.

**Cause.** The write that makes a change wait was applied, with an unknown outcome. The retry decided everything again, and took the withdrawal for that of an earlier push. A withdrawal's retry could likewise withdraw a later push.

**Fix.** Once an admission has sent that write, any newer outcome means that it was queued. Once a withdrawal is in doubt, it keeps to the record that it first found.

**Test.** `TestAPushThatLosesAReplyDoesNotUndoAWithdrawal`, `TestAWithdrawalThatLosesAReplySparesALaterPush`.

**Cost.** None.
