# One flipped bit in etcd's applied index made a serving member skip every later write

**How it showed.** After a power cut the member's digest matched, and a linearizable read of it then found 3 of 6
acknowledged writes.

**Cause.** etcd skips every entry up to the index that its database names as applied, and no checksum covered that. None
covered its list of members or its last compaction either.

**Fix.** Each commit stores a checksum beside the index, which is verified at a start and in a copy. To compare the
index with Raft's would have caught only a large excess. A member's row gives its ID and address twice, and those must
agree. A compaction must not be beyond the last change.

**Cost.** One more small write in each of etcd's commits. An only voter with such damage does not start.

**Test.** `TestAMemberWhoseAppliedIndexHasFlippedSkipsNoWrite` and `TestNoFlippedBitOfAStoppedMembersRowIsBelieved` in
`internal/cluster/etcdgroup/damage_test.go`.

**Found by** the review of bd82da2.
