# On full cores, groups kept electing new leaders

**How it showed.** In the 37 s after `resize-crash` in `five-replicas`, one node's four groups changed leader 39 times, and it took a leader for silent 30 times.
A new member that was fetching its copy had to begin again.

**Cause.** The leader failure detector gave a call 80 ms, while the median peer's replies were 60 to 130 ms late.

**Fix.** It adds four times that median, up to Raft's own timeout.

**Cost.** Where all calls are slow, a frozen leader is replaced up to 0.3 s later. Raft's own timer can still depose one that is starved.

**Test.** `TestALeaderIsNotGivenUpForBeingAsLateAsEveryPeer` in `internal/cluster/etcdgroup`, and `TestTheUsualLagIsThatOfTheMedianPeer` in `internal/cluster/rpc`.
