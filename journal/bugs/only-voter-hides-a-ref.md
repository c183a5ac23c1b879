# An only voter started with a damaged key or a missing row, and served as if the key had never been written

**How it showed.** By reading, and then in a test: the member logged the damage, and served. A ref that looks absent has
its packs taken for orphans.

**Cause.** An only voter was excused all damage to rows, since reads of a damaged row fail. But etcd builds its index
from the keys that it finds, so no read of the true key meets that row. The next write also stored a tally of what was left.

**Fix.** An only voter is excused only damage that spares a row's key, which has a checksum of its own.

**Cost.** After other damage it does not start, even if the row was history. Its files are left as they are, and the
operator restores a backup.

**Test.** `TestAnOnlyVoterThatCannotTellWhatItHasLostDoesNotServe` in `internal/cluster/etcdgroup/damage_test.go`.
