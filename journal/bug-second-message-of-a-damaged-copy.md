# A member panicked if a damaged copy of the leader came twice at once

**How it showed.** Once, `TestADamagedLeaderIsNotCopied` ended its process with "failed to open snapshot backend", just after a
copy was refused.

**Cause.** etcd keeps one file for two copies at one index. The first message had that file removed as damaged. The second found
none, took it to have been put in place, and went on to Raft.

**Fix.** A message whose copy is gone is refused, and inspections take turns.

**Cost.** If the copy had been put in place, the leader hears of a failure, and probes the member once more.

**Test.** `TestRaftHearsNeitherOfTwoMessagesThatBringOneDamagedCopy` in `internal/cluster/etcdgroup`.
