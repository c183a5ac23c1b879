# A group could never be recovered from a survivor whose database was ahead of its log

**How it showed.** Every `recover` timed out, and etcd said "adjusted commit index 14 exceeds the last WAL entry index
11".

**Cause.** etcd's forced new cluster commits up to the database's index, and `beginRecoveryEpoch` read only the log.

**Fix.** The log begins again at a snapshot record for the database's index. Empty entries in the gap would start the
survivor too, but a newcomer replays a short log from its start, and would miss those writes.

**Cost.** None.

**Test.** `TestAGroupIsRecoveredFromAMemberWhoseDatabaseIsAheadOfItsLog` in `internal/cluster/etcdgroup`.

**Found by** the review of bd82da2.
