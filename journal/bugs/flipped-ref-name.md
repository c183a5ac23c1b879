# One flipped bit in a ref's name, on one running member, got the ref's packs deleted from every node

**How it showed.** A full listing succeeded without the branch, and a worker then deleted its pack as an orphan.

**Cause.** A scan passed over a key of another shard's slot before it had verified the checksum that covers that key.
Readers of the log did the same, and deletions had no checksum at all.

**Fix.** Every row of etcd's database now ends in checksums of its place, key, revisions and value. A wrapper beneath
etcd's store adds and verifies them (`etcdgroup/checksum.go`), so no caller can use a row too early. To verify the
shard's own checksum sooner would have left out deletions, revisions and the catalog.

**Cost.** 10 bytes a row, and a CRC for each row that is read. A member builds etcd's index twice as it starts, since
the wrapper goes in by a restore. Coppice reaches into two more of etcd's fields. The format changes: a node refuses an
older folder, and leaves it untouched.

**Test.** `TestABranchOutlivesAFlippedBitInOneCopyOfItsName` in `test/operations/damage_test.go`.
`TestNoFlippedBitOfARunningMembersRowIsBelieved` in `internal/cluster/etcdgroup/damage_test.go` flips every bit of every
row.

**Found by** the review of bd82da2.
