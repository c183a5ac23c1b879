# The far side of a fork with no jump won the election

**Found by** a model testing from outside.

**How it showed.** A member that 0.4 had resumed without came back at the upgrade. If its log was compacted, its copy replaced the databases of the other two, and all their pushes were gone. If not, the group elected it about once a second, and served nothing. A disk from the future of a restored cluster did the same.

**Cause.** Only a jump made two logs rivals, and only a leader judged a disk. With no leader, Raft prefers the latest term.

**Fix.** [The logs are judged before the election](../forks.md#forks-with-no-jump). One that lacks what a majority have committed counts as damaged. If it is too short to tell, the sides are rivals.

**Cost.** An upgrade needs one command if a majority of a group is more than a whole log behind.

**Test.** `TestNoElectionDiscardsWhatAMajorityHaveCommitted` and `TestADiskFromAnUndoneFutureWinsNoElection` in `internal/cluster/etcdgroup`.
