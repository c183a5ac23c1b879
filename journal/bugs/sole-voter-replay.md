# A member that replayed its time as the only voter elected itself there

**How it showed.** A survivor's disk was put back from before its recovery. It caught up from the log, was cut off in the
stretch where it had been alone, and served reads that lacked acknowledged writes. An empty disk did the same if the leader's
log had under 100 entries, since etcd then sends the log and not a copy.

**Cause.** The watermark stops a candidate by dropping its messages, and a lone voter sends none.

**Fix.** A log from an earlier recovery epoch does not count, and waits for a leader to clear it (`Reports.outgrown`). And
while a lone voter's log is short of its watermark, Raft gets no ticks (`loneVoterGuard`). To hold back the commit index does
not stop the election.

**Cost.** One more reach into etcd. Such an old disk is set aside and copied afresh.

**Test.** `TestALogFromBeforeARecoveryWaitsForALeader` and `TestAMemberThatIsTheOnlyVoterOfAPastStretchDoesNotStand` in
`internal/cluster/etcdgroup/former_test.go`.

**Found by** the review of bd82da2.
