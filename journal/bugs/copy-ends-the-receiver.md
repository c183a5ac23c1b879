# One flipped bit in a leader's database ended the process of the node that was sent a copy

**How it showed.** A bit was flipped in a running leader's row for etcd's version. A member that needed a copy
accepted it, and etcd panicked. The leader does not read that row again, so every copy would be alike.

**Cause.** etcd's own rows have no checksums, and the inspection passed over them. Nor did it miss a bucket: a root
page that hid all but the first few looked like a new database, which has nothing to verify.

**Fix.** A copy must have every bucket, and the inspection decodes the rows that etcd would: its version, its alarms and
its removed members. A flip in etcd's rows for the term, the voters, the storage version or authentication did no harm
when tried, in a stopped member or in a copy.

**Cost.** None.

**Test.** `TestACopyThatEtcdCannotLoadIsRefused` in `internal/cluster/etcdgroup/damage_test.go`.
