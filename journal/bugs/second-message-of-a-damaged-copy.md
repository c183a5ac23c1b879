# A member panicked if a damaged copy of the leader came twice at once

**How it showed.** Once, `TestADamagedLeaderIsNotCopied` ended its process with "failed to open snapshot backend", just after a
copy was refused.

**Cause.** etcd keeps one file for two copies at one index. The first message had that file removed as damaged. The second found
none, took it to have been put in place, and went on to Raft. A second reading of a sound copy could also race with etcd's rename,
and blame the leader.

**Fix.** A message whose copy is gone is refused, and inspections take turns. Each message
[takes its copy for itself](copies-trusted-by-their-names.md), so none is read twice.

**Cost.** If another message has taken the copy, the leader hears of a failure, and may send a whole copy once more.

**Test.** `TestRaftHearsOfNoMessageThatBringsADamagedCopyHoweverManyComeAtOnce` and
`TestNoLeaderIsBlamedForASoundCopyThatComesManyTimesAtOnce` in `internal/cluster/etcdgroup`.
