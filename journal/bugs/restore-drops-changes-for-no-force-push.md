# A restore dropped changes for a force-push that never was

**Found by** a model testing the fixes to the operator's tools from outside.

**How it showed.** A branch had its first landing since a restore or a recovery during a backup. The copy from that backup dropped all its waiting changes as "force-pushed". The case `restore-drops-changes-after-a-recovery` is the same bug.

**Cause.** The fix of `restore-lands-a-forced-off-commit` took any change of line for a discard. A fast-forward may begin a line too, as does the creation of a branch.

**Fix.** If a queue's branch is saved on another line than it had before the notes were read, the backup compares its pins from before and after. Only a new one that is `Discarded` counts.
If the first line's pin has gone, or the node is too old to list them, the backup begins again.

To compare the two tips would not do: a commit may land and be forced off between them. To begin again at every change of line would let force-pushes fail a backup.
A backup that outlasts the grace period could still miss a force-push whose pin had gone, if the branch was new, or had left a line that stays lent.
So it also begins again if the branch is new, or the first line's pin is older than the grace period.

**Test.** `TestARestoredQueueHearsOfNoForcePushThatItsBranchLacks`, `TestARestoredQueueKnowsOfAForcePushWhosePinHasGone`.

**Cost.** A new step, `read-former`, which scans the pins of each branch that has a queue.
