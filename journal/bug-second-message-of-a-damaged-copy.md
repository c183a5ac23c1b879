# A member panicked if a damaged copy of the leader came twice at once

**How it showed.** Once, `TestADamagedLeaderIsNotCopied` ended its process with "failed to open snapshot backend", just after a
copy was refused.

**Cause.** etcd keeps one file for two copies at one index. The first message had that file removed as damaged. The second found
none, took it to have been put in place, and went on to Raft. A second reading of a sound copy could also race with etcd's rename,
and blame the leader.

**Fix.** A message whose copy is gone is refused, inspections take turns, and a copy that has passed is not read again.

**Cost.** If the copy had been put in place, the leader hears of a failure, and may send a whole copy once more.

**Test.** `TestRaftHearsNeitherOfTwoMessagesThatBringOneDamagedCopy` and
`TestACopyThatHasPassedIsLeftToEtcdThoughItCannotBeReadAgain` in `internal/cluster/etcdgroup`.
