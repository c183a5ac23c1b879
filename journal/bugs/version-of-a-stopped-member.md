# A peer's request for etcd's version panicked on a member that had just stopped

**How it showed.** A node logged that a request had met a bug, which raises an alert. Nothing else came of it.

**Cause.** etcd answers that request from its database, and its handler outlives the database.

**Fix.** The request keeps the database open, and is refused once the member is stopping.

**Cost.** None.

**Test.** `TestAStoppedMemberIsAskedForItsVersion` in `internal/cluster/etcdgroup`.
