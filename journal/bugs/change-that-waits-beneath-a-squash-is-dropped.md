# A change that waited beneath a squash was dropped

**Found by** a model testing the fixes to the merge queue from outside.

**How it showed.** The upper change of a stack passed first, and landed as a squash. The lower could then be withdrawn, or was dropped as a conflict, though trunk had its edit.

**Cause.** Only changes that had been dropped already were sought in a squash.

**Fix.** The round that saves a squash as landed first ends each waiting change [whose edit it keeps](squash-calls-a-reverted-change-landed.md).
It first took [a failed read for a no](unread-squash-decides-a-change.md).

**Cost.** As in that entry.

**Later.** If that round ran on a node of 065f5527, the lower change went on waiting and could be dropped. The migration to format 5
[finds those](../held-changes.md#changes-beneath-a-squash): `TestAChangeIsFoundInASquashThatWasSettledWithoutIt`.

**Test.** `TestAChangeThatASquashCarriedWhileItWaitedIsNotDropped`, `TestAChangeLandsInASquashOnlyIfThatKeepsItsEdit`.
