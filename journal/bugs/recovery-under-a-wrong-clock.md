# A recovery that was given up could win, if its clock was ahead

**How it showed.** A group is recovered from A, which fails too, and then from B and C, by a clock that is behind the first. A
returned with its folder during a power cut. Its history won, and B and C set aside the writes that they had acknowledged since.
It also won if it had only been out of reach, and once while B and C were between leaders.

**Cause.** Two recoveries that know nothing of each other [were ordered by the clock](recover-twice-same-epoch.md) alone.

**First fix.** Each member keeps its lineage, the list of its history's recoveries, and reports it. Two histories of which neither
descends from the other are rivals. Neither resumes, both stop if both run, and `status` and `recover` tell the operator to stop
the nodes of one. A survivor also waits for a running quorum that has no leader. One that has lost its lineage begins the next with
its log's epoch: at first it did not, and was then taken for a rival of its own former peers.

At first any leader with the later epoch was joined, though it might have been running out of reach all along. Now that is so only if its
voters are a majority of the plan. So that the operator need choose only once, a recovery adds the histories that it has heard of to its lineage.

**What that left.** The clock was still believed if it favoured a majority of the plan over a minority. These two pasts leave the
same bytes on every disk, so a rule must treat them alike:

| First recovery | Second recovery | Should win |
|---|---|---|
| A alone, at 09:00 | B and C, at 10:00 | B and C |
| B and C, at "10:00" | A alone, at "09:00" | A |

The first has no fault but crashes, and there Coppice promises that the nodes resume by themselves once all are back, and that
the old one sets its data aside. So in the second, A's writes are set aside, and not deleted. The same goes if B and C are running when A returns.

In both pasts each history has acknowledged writes that the other lacks, so a rule about those cannot tell them apart. Nor can a check of the clocks,
which may be right again by the meeting. Only to have every meeting of two rivals wait for an operator would do, and that breaks those promises.

`test/model` plays three nodes, up to three recoveries and any clock. It finds this form, and no history deleted. It finds no loss once a
majority has joined the last survivor. If the missing nodes are off at each recovery, it also finds none while that survivor's node stays up. It
found [a loss with right clocks](earlier-rival-is-joined.md) too. The catalog's copies [no longer go by the clock](given-up-copy-wins.md).

**Fix.** Every meeting of two rivals now [waits for an operator](../waiting-for-an-operator.md), and the rules that ranked them are gone.

**Cost.** One command, with right clocks too.

**Test.** `TestOnlyAnOperatorChoosesBetweenTwoRecoveriesAndNeitherIsDeleted` in `internal/cluster/etcdgroup`, `TestAnOperatorChoosesBetweenRivalCatalogs` in
`internal/cluster/catalog`, and `TestOneCommandChoosesBetweenTwoRecoveries` in `test/operations`.
