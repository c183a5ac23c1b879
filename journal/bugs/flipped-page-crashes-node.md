# One flipped bit in a branch page of a member's database ended the whole node at every start

**How it showed.** A test that flips each bit at the head of a page died of a stack overflow, in the inspection that
precedes a start.

**Cause.** The bit made a page its own child, and bbolt's search went round for ever. Go cannot recover from that.

**Fix.** The inspection first checks for itself that the pages form trees (`etcdgroup/pages.go`). A running member that
meets such a page still ends its process, once. The first fix passed over small buckets, whose one page lies inside
another. With a bit flipped in the kind of such a page, the inspection took memory until the kernel killed it.

**Cost.** One small read for each page, at a start and in a copy. Coppice now knows the layout of bbolt's page headers.

**Test.** `TestNoFlippedBitOfAPageHidesARow` and `TestASmallBucketThatIsNoLeafIsNotRead` in
`internal/cluster/etcdgroup/damage_test.go`.
