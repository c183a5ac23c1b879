# An old disk from just after a recovery resumed its groups alone

**How it showed.** The survivor's disk was copied while it was the only voter, and put back after a power cut. It started
first and served the old tip. The two sound members then joined it and gave up their data.

**Cause.** The rejoin waited for the voters that the reports named, and the only report was the old disk's own.

**Fix.** If the known voters are fewer than the plan has, every planned node and learner must report too (`Reports.witnesses`),
and `Stuck` goes by the same list. To ask this only of a minority of the plan is not enough: of three voters that grow to
five, two can be old and the third cut off throughout.

**Cost.** A group that is short of voters after a recovery, and loses its quorum, needs its planned nodes or `recover` again.
So does a group of one that restarts while it is being moved, if its successor is dead. That cannot be helped: its disk reads
just like one that was put back after the successor had taken over. If the disk is sound, `recover` loses nothing.
A report carries the plan.

**Test.** `TestOldDisksOfAGroupThatHasGrownWaitForItsPlan` and `TestAGroupOfOneThatIsBeingMovedWaitsForItsSuccessor` in
`internal/cluster/etcdgroup/former_test.go`;
`TestAFolderFromJustAfterARecoveryDoesNotResumeAlone` in `test/operations/trust_test.go`.

**Found by** the review of bd82da2.
