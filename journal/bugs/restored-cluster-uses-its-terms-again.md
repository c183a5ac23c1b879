# A disk of the history that a restore gave up was elected

**Found by** a model testing from outside. It is a loss, and 0.5 has it too.

**How it showed.** Three nodes were restored from Monday's disk snapshots, and took pushes. All stopped, and one came back with Tuesday's disk. Of 13 acknowledged tips, 6 to 9 were gone, and `status` said healthy.

**Cause.** A restore makes no jump, so both histories had the same terms. Tuesday's log was the longer, so it seemed to hold the others', and Raft spliced the two.

**Fix.** Each member keeps [how each term opened](../forks.md#forks-with-the-same-terms). A disk in which a term opened otherwise is set aside, and `status` names its writes. If no majority tells which history is the group's, an operator chooses.

**Cost.** One more row in each database, of 2 KiB at most, which 0.5 ignores, and the same list in each report.

**Still open, with 0.5.** A node that runs 0.5 reports no openings. A disk that 0.5 wrote has only those since its log was last compacted. Such a disk looks just like the only holder of an acknowledged push, and can still be elected.

**Tests.** `TestADiskOfAnAbandonedHistoryWithTheSameTermsIsSetAside`, and those of the rule in `openings_test.go`. `TestAStrangerThatReportsNoOpeningsWinsNoElection` is expected to fail.
