# The nodes that a recovery left behind resumed the old cluster beside the real one

**How it showed.** A cluster was recovered from n1 and moved to new machines. Later n2 and n3 were switched on with their old
disks, and n1 with an empty one. They resumed the old groups, trunk went back, and their `status` said healthy.

**Cause.** Only n1's disk had known of the recovery. The old nodes knew no address of the real cluster, whose leader
announced itself once in a term.

**Fix.** The catalog's leader keeps calling the nodes that do not poll, and the last 64 to be removed. A group that would
resume with a voter that has no log first waits for the nodes of the latest plan, and 3 s for such a call. Behind a partition the old nodes cannot be told from a
group that has lost one disk, which must resume. There a leader stops once a planned node leads a later recovery, and its
data is set aside.

**Cost.** Two calls a second to each silent node. A group with an empty or damaged disk resumes 3 s later after a power cut.

**Test.** `TestTheNodesThatARecoveryLeftBehindAreCalledBack` in `test/operations/identity_test.go`;
`TestAGroupThatARecoveryLeftBehindYieldsToIt` in `internal/cluster/etcdgroup/former_test.go`.

**Found by** the review of bd82da2.
