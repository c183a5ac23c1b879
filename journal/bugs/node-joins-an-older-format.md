# A node with an empty folder joined a cluster whose data is in the older format

**How it showed.** With two real builds. A new node refused an old folder, but with an empty one it joined the old cluster, voted in its
groups and said that it was ready. The old nodes cannot read the packs or the catalog that such a node writes. An old node exited when it met a new
cluster, but had by then been admitted to the catalog group.

**Cause.** [The format](old-folder-without-identity.md) was checked on disks, and not between nodes.

**Fix.** Both ends of a handshake refuse a certificate of the older release, which always has the serial number 2. A new node says why in its log, in `/readyz`
and in `status`. An old node cannot know why, and waits for its cluster. The next change of format can add a key to the certificate's identity.

**Cost.** None.

**Test.** `TestNoCallPassesBetweenThisReleaseAndOneWithAnOlderFormat` in `internal/cluster/rpc`.
