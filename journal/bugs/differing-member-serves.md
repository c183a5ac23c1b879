# A member that differed from the only other within reach went on serving

**How it showed.** One member of three was down, and another was given a row that was never written. It found that its digest
differed, and went on answering from that data.

**Cause.** A comparison that two members could not decide kept a member from starting to serve, but did not stop one.

**Fix.** Such a member stops, and rejoins when a third can decide.

**Cost.** The group is down until then. That takes two faults at once.

**Test.** `TestTwoMembersThatDifferStopServingUntilAThirdDecides` in `internal/cluster/etcdgroup`.
