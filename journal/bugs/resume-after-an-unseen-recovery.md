# Open: a recovered node that returns undoes every write since a `resume`

**How it shows.** A group is recovered from A, which is then switched off. B and C know nothing of that. They are resumed, and acknowledge
pushes. When A returns they set their data aside and copy A's, and no one is asked. The two should be rivals, and wait for `recover --keep`.

**Cause.** `resume` [begins no history](../waiting-for-an-operator.md), so A's still seems to descend from that of B and C.

**Test.** `TestAResumedGroupIsARivalOfARecoveryThatItMissed` in `internal/cluster/etcdgroup`, which is expected to fail.
