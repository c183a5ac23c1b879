# A member that had just been copied served as if its group had never been recovered

**How it showed.** In 9 of 15 joins to a recovered group, the new member began to serve in recovery epoch zero. A shard goes by
that epoch to serve nothing until it has fenced its former readers.

**Cause.** The epoch came from etcd's term, which is that of the last entry applied. A copy of the leader's data does not set
it.

**Fix.** The epoch is taken from Raft's term as the member begins to serve. etcd's applied index lags in the same way, but that
only makes a report look like that of a member which has yet to apply its log.

**Cost.** None.

**Test.** `TestAMemberKnowsOfARecoveryAsSoonAsItServes` in `internal/cluster/etcdgroup`.
