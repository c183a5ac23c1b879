# On a short disk, members came and went, and discarded sound copies

**Found by** a model testing from outside.

**How it showed.** With 40 MiB free, each of a node's two members stepped out 17 times in 8 s. With 10 MiB free on all three nodes, one member discarded its data and took a fresh copy.
None of 1,225 acknowledged pushes was lost. A member discards its data only once the leader has committed a write without it, so a quorum of the others has the whole log.

**Cause.** There were two.

- A member that stops frees 16 MiB, the next file of its log. Each allowed for taking its own file again, but not for the node's other members, so all came back for the same room.
- A member that stepped out before it had compared its data with another's stayed marked as unproven, as if its files had stopped it.

**Fix.** A member also leaves room for those of lower groups that have stepped out, unless its group has no leader.
A run that began with a proven disk, and ended only for want of room, removes the mark. The member still compares its data before it serves.

**Cost.** A spare member needs 16 MiB more to come back for each one that waits ahead of it.

**What remains.** A start that itself fails for want of room leaves the mark, and so costs a copy.

**Tests.** `TestMembersThatShareAShortDiskDoNotAllComeBackForTheRoomThatTheyFreed` and `TestAMemberThatStepsOutBeforeItHasComparedItsDataKeepsIt`.
