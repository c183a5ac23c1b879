# After one resume, every stopped node raises an alarm

**Found by** a model testing from outside.

**How it showed.** Two nodes were resumed, the third returned, and all was healthy. One of the two was then stopped. `status` said that it might have pushes which a resume went on without, and a deleted repository was not purged while it was down. Release 0.5 does neither.

**Cause.** `adviseOnHolds` names every silent node if any log has a jump, and `Doubts` then needs every voter's answer. A jump stays in the log until a recovery.

**Fixed in part.** `status` now says what may wait and why, and that a node which took part, or has been back since, has no such pushes. `TestTheAdviceOnHoldsDoesNotTakeEverySilentNodeForTheMissingOne` has that.

**Still open.** Purges and moves of slots wait as before, which loses nothing. `Doubts` remembers only within one process that all have answered, and the stopped node may be that process.
So store in the catalog which jump every node has answered for, and go by that.

**Test.** [The script](../../test/bugs/old-resume-makes-every-stop-an-alarm.sh).
