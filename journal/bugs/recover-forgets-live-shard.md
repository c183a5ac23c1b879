# Recovering the catalog group threw away nodes that were up, and a shard that had lost no member

**How it showed.** n1 was down while four nodes joined and took half the slots. Then n2 and n3 were lost. After
`recover` from n1, the four exited as if removed, and every branch of their shard was gone.

**Cause.** The group started from its survivor's log, and set back the later copies of the catalog that every running
node had.

**Fix.** A copy holds only what was committed, so the latest is the truth. A recovered group serves nothing until its
leader has surveyed the nodes and written that copy, in batches, with the head last. Nodes that have no leader keep
introducing themselves, since the survivor may know none of them. The revision leaps to the time of the recovery, or a
history that was given up could pass for the latest. A copy on a node that is off is still lost, so the guide says to
start every node first. At first a node that paused for a second during the leader's survey was lost too, so the node
that takes the command now keeps the copy that its own survey found.

**Cost.** The catalog group's recovery takes 4 s longer. Two new calls, and a new field in the catalog's head. While the
catalog group has no leader, each node makes a few calls a second, and `status` asks every node twice.

**Test.** `TestTheCatalogIsRecoveredFromTheLatestCopyOnAnyNode`, `TestARecoveryKeepsTheCopyThatItFoundAsItBegan` and
`TestACopyOfAHistoryThatWasGivenUpReplacesNoOther` in `internal/cluster/catalog`.

**Found by** the review of bd82da2.
