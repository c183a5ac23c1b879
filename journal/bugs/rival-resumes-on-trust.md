# With `trust-disks`, a recovery that was given up could resume, and be joined by the one that had replaced it

**How it showed.** A group was recovered from B and C, which failed too, and then from A. Every clock was right. After a power cut
B and C started first, and resumed on trust. A then joined them, set its data aside, and held 3 of 8 acknowledged writes.

Also, when an operator stopped the later of two [rivals](recovery-under-a-wrong-clock.md), the earlier resumed on trust with no
recovery. So its epoch stayed below the other's, and a catalog's revision would have stayed below the shards' policy watermarks.

**Cause.** A history that was running was taken for the operator's choice. And a member forgot a rival as soon as that fell silent.

**Fix.** A leader that trusts disks stops for a later rival, and that rival does not join it. A member that is waiting remembers the
latest recovery epoch that it has heard of, and does not resume in an earlier one. The group is then stuck, and `recover` passes
that epoch, whatever the clock says. The member forgets when its node restarts, and is then
[out of reach](old-majority-out-of-reach.md) of the news again.

At first a leader that had stopped for a rival joined its own successor, so four members of five went on serving until two happened
to be out at once. Now it joins no leader that has to stop too.

**Cost.** With `trust-disks` and a clock that went back, the return of a survivor that was given up stops a running group until an
operator has chosen. A report has one more field.

**Test.** `TestASurvivorDoesNotJoinAnEarlierRivalThatHasResumedOnTrust`, `TestALeaderThatStopsForARivalDoesNotJoinItsSuccessor` and
`TestAHistoryThatIsKeptMustBeRecoveredPastItsRival` in `internal/cluster/etcdgroup`.
