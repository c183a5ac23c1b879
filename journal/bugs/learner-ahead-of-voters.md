# A growing group could resume without a write that its newest voter held

**How it showed.** In the model. A leads A and B after a recovery, gives C its vote, and commits a write with C. B and C have
the change in their logs, but have not applied it. A's disk then goes back. All three report, and A and B resume without the
write.

**Cause.** Every report still called C a learner, and the watermark is the best log among voters. With a full group that is
enough, since any quorum of the next membership has a sound voter of the last.

**Fix.** A group with fewer voters than its plan does not resume while a learner's log is better than every voter's,
and has a change of membership that no one has applied (`Reports.overtaken`). It is stuck, and `recover` says that it may lose something. To raise the watermark to that log would
leave a group in which no one can be elected. A first form went by the length of the log alone. But a leader sends an entry
before it stores it, so then any crash under load could stop a growing group, or a group of one that was being moved.

**Cost.** A power cut at the moment when such a group changes its membership needs `recover` again, if a learner had stored
an entry that the leader had not.

**Test.** `TestAGrowingGroupDoesNotResumeBehindALearner` and
`TestALearnerThatIsAheadStopsItsGroupOnlyByAChangeOfMembership` in `internal/cluster/etcdgroup/former_test.go`;
`TestEachRuleAboutOldMembershipsIsNeeded` in `test/model/history_test.go`.
