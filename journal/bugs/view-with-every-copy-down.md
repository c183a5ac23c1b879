# A listing lacked a ref while every node that took its addition to the view was down

**How it showed.** Two of a view's three replicas were paused, so a push's entry went to the third and to a fallback
replica. Those both went down, and its writer too, before the first two were back. A fetch's listing then lacked the ref.

**Cause.** The two that were back made a quorum, and nothing told them that they had missed a write.

**Fix.** Writes and reads now always meet. A write that no quorum of the replicas takes needs a *wide quorum*: half of the replicas and
fallback replicas together. A fetch's listing fails if the nodes that it has not heard could be one. With a strict quorum, the loss of
one shard's three nodes would stop some users' pushes to every other shard. With a read that fails whenever any two are silent, two
crashes in different groups would stop most listings.

**Cost.** A writer's listing of all branches, where some are unlisted, reads up to nine nodes of the index and not three. It fails while
half of those are down, across zones: 2 of 4, 3 of 5 or 6, 4 of 7 or 8, 5 of 9. While two of a view's replicas are down, a write takes one
more trip, and a push of an unlisted ref fails unless that many nodes are up.

**Test.** `TestAReadOfAViewFailsIfEveryCopyOfAWriteIsDown` and `TestAReadOfAllSeesWhatOnlyAFallbackReplicaCanShow` in
`internal/store/index`.
