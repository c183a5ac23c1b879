# After a node had joined, a listing could lack a ref whose every copy was down

**How it showed.** Three of six nodes took a ref's addition to a view, while two of its replicas were paused. The three went down, and a seventh
node joined. A read of the view then succeeded without the ref.

**Cause.** A read fails if the nodes that it has not heard [could be a wide quorum](view-with-every-copy-down.md). That is half of the
nodes, so it had become four. A join can also push one of a write's nodes out of those that are asked.

**Fix.** Each replica remembers the placement under which it last compared a partition with enough other nodes, and tells readers how few copies a
write from then may now have. The reader goes by that until a replica has caught up.

**Cost.** A change of nodes has a replica compare the partitions for which that number has changed, though it owned them already. Until it has, a listing
fails with as few nodes down as before the change. A read's reply has one more field.

**Test.** `TestAReadOfAViewFailsIfEveryCopyOfAWriteIsDownThoughANodeHasJoinedSince` in `internal/store/index`.
