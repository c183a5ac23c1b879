# Members that joined a group at once waited 5 s for each other

**How it showed.** On a loaded machine a group that grew from two voters to five was not whole after a minute. On a quiet one the
same step took 5 or 10 s.

**Cause.** Raft drops a change of membership that is proposed while another is under way, and tells no one. Each applicant that
lost such a race waited for its timeout. That is the measured part of the delay; the minute was not reproduced.

**Fix.** A leader's changes of membership take turns.

**Cost.** None.

**Test.** `TestNoneOfSeveralChangesOfMembershipAtOnceIsDropped` in `internal/cluster/etcdgroup`.
