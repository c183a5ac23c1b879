# A change that waited beneath a squash was dropped

**Found by** a model testing the fixes to the merge queue from outside.

**How it showed.** The upper change of a stack passed first, and landed as a squash. The lower could then be withdrawn, or was dropped as a conflict, though trunk had its edit.

**Cause.** Only changes that had been dropped already were sought in a squash.

**Fix.** The round that saves a squash as landed first ends each waiting change [whose edit it keeps](squash-calls-a-reverted-change-landed.md).
It first took [a failed read for a no](unread-squash-decides-a-change.md).

**Cost.** As in that entry.

**Left.** If that round runs on a node of 065f5527, the lower change goes on waiting and can be dropped: `TestAChangeIsFoundInASquashThatWasSettledWithoutIt`.

**Test.** `TestAChangeThatASquashCarriedWhileItWaitedIsNotDropped`, `TestAChangeLandsInASquashOnlyIfThatKeepsItsEdit`.
