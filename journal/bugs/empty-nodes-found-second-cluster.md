# Empty nodes founded a second cluster at the first one's addresses

**How it showed.** A wiped node was started without peers, or all three founders were replaced at once. The new cluster was
ready, took an import that the real one never had, and made a backup's `fetch --prune` drop branches.

**Cause.** Nodes found a cluster whenever every peer is empty. The real cluster's calls were turned away and logged, and
readiness took no notice.

**Fix.** A cluster that has no repository, and that another with its secret has called within a minute, is not ready, says
why, and makes no repository. The first repository waits until its node has listened for a second. A handshake that only asks
who is there does not count as a call. To make founding a command would be surer, but nodes must found a cluster unasked.

**Cost.** A new cluster at an old one's addresses needs its own secret, or `node admit` on the old one.

**Test.** `TestEmptyNodesThatAnotherClusterCallsServeNoOne` and `TestAWipedNodeWithNoPeersIsKeptApart` in
`test/operations/identity_test.go`.

**Found by** the review of bd82da2.
