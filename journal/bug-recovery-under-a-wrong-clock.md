# Open: a recovery that was given up can win, if its clock was ahead

**How it showed.** A group is recovered from A, which fails too, and then from B and C, by a clock that is behind the first. A
returns with its folder during a power cut. Its history wins, and B and C set aside the writes that they have acknowledged since.
On a loaded machine it once won without a power cut.

**Cause.** Two recoveries that know nothing of each other [are ordered by the clock](bug-recover-twice-same-epoch.md). A running
group wins whatever the clock said, but it went unseen while it was between leaders.

**Fix.** A survivor now also waits for a running quorum that has no leader. After a power cut nothing is running, and the clock
still decides. To stop for an operator there would need proof that the two histories have parted, which no report carries yet.

**Cost.** None.

**Test.** `TestASurvivorDoesNotResumeWhileAnotherRecoveryIsBetweenLeaders`, and
`TestTheLaterRecoveryWinsAfterAPowerCutThoughTheClockWentBack`, which is expected to fail. Both are in
`internal/cluster/etcdgroup`.
