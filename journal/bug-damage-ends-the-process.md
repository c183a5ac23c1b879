# One flipped bit in etcd's own part of a database ends a running node's process (open)

**How it showed.** A bit was flipped in the name of one of bbolt's buckets, under a running member. etcd panicked at its next commit.
A flip in its list of removed members did the same at the next change of membership. With a bit flipped in the name of any bucket, a
member that was started again served every write.

**Cause.** etcd reads these itself, beneath [the checksums](bug-flipped-ref-name.md), and panics in goroutines of its own.

**Why it is open.** Its logger has a hook that could stop the panic. But etcd would then go on past an entry that it had not applied, or
stay locked so that the member could not be stopped. A crash is the safe end, short of a change to etcd or a process for each member.

**Test.** `TestADamagedNameOfABucketStopsARunningMemberAndNotItsProcess` in `internal/cluster/etcdgroup`, which is expected to fail.
