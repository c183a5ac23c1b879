# A shard refused every write for good if the member that raised its quota alarm restarted or died

**How it showed.** Every swap ended as unknown, though two members had room. The restarted member never rejoined:
"etcdserver: no space".

**Cause.** Only the member that had raised etcd's alarm would lift it, and only while it served. But the alarm stops the
whole group, and with it the write by which a leader admits a member.

**Fix.** Any member that has room lifts every alarm. One that is still full raises its own again at the next write. And
a leader admits a member by a deletion, which etcd allows under the alarm.

**Cost.** While one member is full and cannot shrink, a few writes get through every five seconds, and take its file
beyond the quota.

**Test.** `TestAShardTakesWritesAgainWhateverBecomesOfTheMemberThatWasOverItsQuota` in
`internal/store/refstore/shards/replica/upkeep_test.go`, and `TestAMemberRejoinsAGroupThatIsOverItsQuota` in
`internal/cluster/etcdgroup/rejoin_test.go`.

**Found by** the review of bd82da2.
