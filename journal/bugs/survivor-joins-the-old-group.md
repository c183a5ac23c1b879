# A recovery's survivor joined the group that it had left behind

**How it showed.** Two members that a recovery had left behind resumed on trust while the survivor was off. When the survivor
started, it set its data aside and joined them, and so held 3 of 8 acknowledged writes.

**Cause.** A member asked any leader for admission. The old leader [gave way](old-majority-resumes.md) only to a recovery
that already had a leader.

**Fix.** A leader stops when an applicant's history was recovered from its own. The old members then hear of that recovery as
they rejoin, and wait for it. At first a leader that had stopped joined its own successor, so an old group that could spare it,
such as four members of five, went on serving for ever. Now it hears every node first, and joins no history that was superseded.

**Cost.** The old group stops, though the recovered one may have too few members within reach to resume.

**Test.** `TestASurvivorDoesNotJoinTheGroupThatItsRecoveryLeftBehind` and `TestAnOldGroupThatCanSpareItsLeaderStopsForARecovery`
in `internal/cluster/etcdgroup`.
