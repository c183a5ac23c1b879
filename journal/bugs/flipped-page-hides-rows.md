# One flipped bit in the header of a page hid rows of a member's database from its inspection

**How it showed.** By reading, and then by flipping each bit at the head of two pages: the member started without some
of its rows. A digest would condemn it, unless it had first [been copied](damaged-leader-copied.md). Without one row
of its membership, etcd ended the process.

**Cause.** A row's checksum says nothing of the rows that are not found.

**Fix.** Each write stores a tally of the rows' places, and each commit one of the members. Both are verified at a start
and in a copy. A read of the log must find its changes without a gap. To put the membership in the digest did not help,
since etcd panics first. The first fix stored no tally during a compaction, and each commit tallied whichever members it
found, so it vouched for the loss of one. Now etcd resumes a compaction only beneath the wrapper, and a member counts
until it is listed as removed.

**Cost.** One more small write for each entry that changes something.

**Test.** `TestNoFlippedBitOfAPageHidesARow`, `TestARowCannotBeLostUnseenDuringACompaction`,
`TestAMemberThatHasLostSightOfAnotherIsCopiedAfresh` and `TestAMemberThatLosesSightOfOthersWhileItRunsIsCopiedAfresh` in
`internal/cluster/etcdgroup/damage_test.go`.
