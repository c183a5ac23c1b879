# A survivor could start as it was, just as it was being recovered

**Found by** `TestOneCommandChoosesBetweenAResumeAndARecovery`, once, on an overloaded machine.

**How it showed.** `coppice recover --keep` failed with "the group is not stuck", of a shard that was.

**Cause.** By the logs, the survivor stored what its rivals had reached, and only then was asked to begin a new history. In between it saw no rivals, and started.

**Fix.** The rejoin stores both, in one step of its own.

**Cost.** None.

**Test.** `TestARecoveryThatDoesNotBeginLeavesNoTrace` in `internal/cluster/etcdgroup`.
