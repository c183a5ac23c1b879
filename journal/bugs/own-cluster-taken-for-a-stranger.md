# A new cluster now and then stood back for a minute, on account of itself

**How it showed.** It took 60 s to become healthy, and a node logged a call from "another cluster" that had its own id.

**Cause.** A node read its cluster twice: to turn a caller away, and to note a
[stranger](empty-nodes-found-second-cluster.md). It could join the caller's cluster in between.

**Fix.** The second look compares the two again.

**Cost.** None.

**Test.** `TestACallerOfTheClusterThatANodeHasJustJoinedIsNoStranger` in `internal/cluster/rpc`.
