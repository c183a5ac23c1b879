# A new member waited 5 s for a leader that had handed over

**How it showed.** After five nodes joined five, two of the five moves stood still for 5 s, and the cluster was healthy after 29 s of 30.

**Cause.** If the member to be replaced is the leader, it hands over just as its successor asks for admission. What it then proposes is lost with no word, and the admission waited for its timeout.

**Fix.** All of an admission ends when its member stops leading, as only its first step did. The applicant then asks the new leader. A proposal that
is applied after all is as harmless as one that outlasted the timeout.

**Cost.** None.

**Test.** `TestALeaderThatHandsOverKeepsNoApplicantWaiting` in `internal/cluster/etcdgroup`.
