# A growing group could resume without a write that its newest voter held

**How it showed.** In the model. A leads A and B after a recovery, gives C its vote, and commits a write with C. B and C have
the change in their logs, but have not applied it. A's disk then goes back. All three report, and A and B resume without the
write.

**Cause.** Every report still called C a learner, and the watermark is the best log among voters. With a full group that is
enough, since any quorum of the next membership has a sound voter of the last.

**Fix.** A group with fewer voters than its plan does not resume while a learner's log is better than every voter's
(`Reports.overtaken`). It is stuck, and `recover` says that it may lose something. To raise the watermark to that log would
leave a group in which no one can be elected.

**Cost.** A power cut while a learner joins such a group needs `recover` again, if the learner had stored an entry that the
leader had not.

**Test.** `TestAGrowingGroupDoesNotResumeBehindALearner` in `internal/cluster/etcdgroup/former_test.go`;
`TestEachRuleAboutOldMembershipsIsNeeded` in `test/model/history_test.go`.
