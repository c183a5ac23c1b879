# A read of a follower's log could deadlock with the arrival of a copy from the leader

**How it showed.** By reading, and then in a test: the read never returned, and the member applied nothing more.

**Cause.** `Changes` asked etcd for its database while it had a transaction open. etcd holds the lock on that while it
restores a copy, and a restore waits for every transaction.

**Fix.** The wrapper around etcd's store knows the database without a lock, and the read is refused during a restore.

**Cost.** None.

**Test.** `TestChangesAreRefusedWhileACopyIsPutInPlace` in `internal/cluster/etcdgroup/internals_test.go`.
