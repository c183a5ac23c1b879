# With right clocks, the members of the last recovery could join an earlier one

**How it showed.** In `test/model`, and then in the real code. A group was recovered from A, which was then out of reach, and again from
B and C. Those restarted, found A leading, joined it, and set aside the writes that they had acknowledged.

**Cause.** A history that was running was taken for the operator's choice, [unless it trusted disks](rival-resumes-on-trust.md).

**Fix.** No member joins a leader whose history has parted from its own and has an earlier epoch, and that leader stops. If the clock
went back, that leader is the one to keep. So a survivor that has served since its node started does not give way to members that have not.

**Cost.** After a clock has gone back between two recoveries, the return of a node that was given up stops the group until an operator
has chosen. That was already so with `trust-disks`. The recovery that follows passes the rival's epoch, so it happens once.

**Test.** `TestAMemberDoesNotJoinAnEarlierRivalThatHasRunAllAlong` and `TestASurvivorThatIsInUseGivesWayToNoClock` in
`internal/cluster/etcdgroup`; `TestTheLastOfSeveralRecoveriesStandsAndNoClockGetsAnyDeleted` in `test/model`.
