# After one flipped bit in a record's revision, the leader acknowledged pushes that no follower applied

**How it showed.** Four pushes were acknowledged, the leader was killed, and both branches went back.

**Cause.** No checksum covered the revision that etcd stores beside a value. It is the condition of a swap, which each
member decides from its own disk. So only the leader applied the swap, and its revisions ran ahead from then on.

**Fix.** [The checksums beneath etcd's store](flipped-ref-name.md) cover revisions, and are verified when a
condition is decided too. etcd can take no error there, so it is given a stand-in with the true revision, which its
index knows. The member does not diverge, and is then copied afresh. A check in the shard's own reads would have left a
follower to diverge unseen.

**Cost.** None beyond those checksums.

**Test.** `TestPushesOutliveALeaderWithAFlippedBitInARevision` in `test/operations/damage_test.go`, and
`TestAFollowerThatMeetsADamagedRevisionIsCopiedAfresh` in `internal/cluster/etcdgroup/damage_test.go`.

**Found by** the review of bd82da2.
