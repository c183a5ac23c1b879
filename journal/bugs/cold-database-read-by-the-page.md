# After a power loss, a member waited for the disk at every page of its database

**How it showed.** In `five-replicas`, a node that had crashed took 11 s to rejoin its groups, and no member could move until it had.

**Cause.** A member inspects its whole database before it starts. bbolt maps the file with read-ahead off, so 75 MB took 18,000 reads, one after another.

**Fix.** The member first reads the file through, which the kernel does in large pieces.

**Cost.** The free pages are read too, as they are anyway when etcd starts.

**Test.** `TestAColdDatabaseIsNotReadAPageAtATime` in `internal/cluster/etcdgroup`.
