# A recovery that was given up could win, if its clock was ahead (open in two forms)

**How it showed.** A group is recovered from A, which fails too, and then from B and C, by a clock that is behind the first. A
returned with its folder during a power cut. Its history won, and B and C set aside the writes that they had acknowledged since.
It also won if it had only been out of reach, and once while B and C were between leaders.

**Cause.** Two recoveries that know nothing of each other [were ordered by the clock](bug-recover-twice-same-epoch.md) alone.

**Fix.** Each member keeps its lineage, the list of its history's recoveries, and reports it. Two histories of which neither
descends from the other are rivals. Neither resumes, both stop if both run, and `status` and `recover` tell the operator to stop
the nodes of one. A survivor also waits for a running quorum that has no leader. One that has lost its lineage begins the next with
its log's epoch: at first it did not, and was then taken for a rival of its own former peers.

**What is open.** The clock is still believed if it favours a majority of the plan over a minority. These two pasts leave the
same bytes on every disk, so a rule must treat them alike:

| First recovery | Second recovery | Should win |
|---|---|---|
| A alone, at 09:00 | B and C, at 10:00 | B and C |
| B and C, at "10:00" | A alone, at "09:00" | A |

The first has no fault but crashes, and there Coppice promises that the nodes resume by themselves once all are back, and that
the old one sets its data aside. So in the second, A's writes are set aside, and not deleted. To drop `givesWay` from
`Reports.Rivals` closes this, and breaks those promises.

The second form has the same proof. The nodes of the last recovery restart, and find one with a later epoch that has been running out of
their reach. They join it, as old nodes must after any recovery.

So neither form can be closed while those promises stand. Both could be, if every meeting of two rivals waited for an operator.

`test/model` plays three nodes, up to three recoveries and any clock. It finds both forms, and no history deleted. If the missing nodes are off
at each recovery, it finds no loss once a majority has joined the last survivor, or while that survivor's node stays up. It also
found [a loss with right clocks](bug-earlier-rival-is-joined.md). The catalog's copies [no longer go by the clock](bug-given-up-copy-wins.md).

**Cost.** With right clocks too, two recoveries from different nodes now need an operator when they meet, but for that exception.
A member's folder has one more small file, and a report has two more fields.

**Test.** `TestOfTwoRecoveriesTheLaterWinsAndNoClockGetsEitherDeleted` and `TestARunningGroupDoesNotJoinARivalWhoseClockWasAhead` in
`internal/cluster/etcdgroup`, and `TestAnOperatorChoosesBetweenRivalCatalogs` in `internal/cluster/catalog`.
`TestALoneSurvivorOutlastsAnEarlierRecoveryThoughTheClockWentBack` and
`TestAMemberDoesNotJoinARivalThatHasRunAllAlongThoughTheClockWentBack` are expected to fail.
