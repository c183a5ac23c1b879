# Open: a listing lacks a ref while every node that took its addition to the view is down

**How it showed.** Two of a view's three replicas are paused, so a push's entry goes to the third and to a fallback
replica. Those both go down, and its writer too, before the first two are back. A fetch's listing then lacks the ref.

**Cause.** The two that are back make a quorum, and nothing tells them that they missed a write.

**Fix.** A fetch's listing now asks the fallback replicas too, so it is no longer enough for the third replica to be
down. A complete fix needs writes and reads that always meet. With a strict quorum, the loss of one shard's three nodes
would stop some users' pushes to every other shard. With a read that fails whenever the nodes that it has not heard could
be a quorum, two crashes in different groups would stop most listings. Each breaks a promise about fewer faults than this.

**Cost.** A writer's listing of all branches, where some are unlisted, reads up to nine nodes of the index and not three.

**Test.** `TestAReadOfAllSeesWhatOnlyAFallbackReplicaCanShow` in `internal/store/index`, and beside it
`TestAReadOfAViewFailsIfEveryCopyOfAWriteIsDown`, which is expected to fail.
