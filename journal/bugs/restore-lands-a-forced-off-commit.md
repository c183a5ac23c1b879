# Restore lands a forced off commit

**Found by** a model testing the fixes to the merge queue from outside.

**How it showed.** A commit was forced off during a backup. The restored branch lacked it, and the restored queue landed it again.

**Cause.** A backup reads the queues before the refs, so it had the force-push and no note of that in the queue's head.

**Fix.** The backup reads which line each queue's branch is on, before the notes and after the refs. If they differ, it saves the head with a discard, and the restored queue drops its changes. To read the head last would not do, since the queue soon forgets a discard. To begin again would let force-pushes fail a backup.

**Test.** `TestARestoredQueueKnowsOfAForcePushThatCameAfterItWasSaved`.

**Cost.** The queues are read twice. The restored queue drops every change of that branch, related or not, and says to push again. At first it did so for any change of line: see `restore-drops-changes-for-no-force-push`.
