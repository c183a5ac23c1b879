# A leader that could call no one kept its shard

**Who found it.** A model testing 065f5527 from outside saw it once. It repeats if a firewall rejects the leader's calls, and not if it drops them.

**How it showed.** Pushes went on, but a fetch of an absent id through another node failed after 4 s, for as long as the cut lasted.

**Cause.** etcd sends Raft's messages over whichever connection exists, so the leader kept its quorum. Its indexer could reach no replica of the index, nor any relay.

**Fix.** A leader that has reached no other voter for 5 s hands over. Its report says that it is mute, so the lead is not handed back.

**Cost.** One change of leader. A leader of 065f5527 ignores the report, and may hand the lead back, ever less often.

**Test.** `TestALeaderThatCanCallNoOneHandsOverAndIsNotHandedTheLeadAgain`.
