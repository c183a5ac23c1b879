# After one resume, every stopped node raises an alarm

**Found by** a model testing from outside.

**How it showed.** Two nodes were resumed, the third returned, and all was healthy. One of the two was then stopped. `status` said that it might have pushes which a resume went on without, and a deleted repository was not purged while it was down. Release 0.5 does neither.

**Cause.** A jump stays in the log until a recovery, and while it did, every voter's answer was needed. Only single processes remembered that all had answered.

**Fix.** Each group's leader stores in the catalog the jump for which every node has answered, as `HeardJumps`. After that its own answer will do, and `status` gives no such advice.
A node that cannot read its disk no longer counts as having answered.

**Cost.** One optional field. A node of 0.5 drops it when it edits the catalog, as does a catalog that goes back, and every node is then asked again. A node that stops within 2 s of the last one's return holds things up as before.

**Test.** `TestOnceEveryNodeHasAnsweredForAResumeNoSilenceRaisesADoubt`.
