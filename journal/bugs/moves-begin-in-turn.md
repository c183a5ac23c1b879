# Each shard's member began to move 2 s after the last shard's

**How it showed.** `five-replicas` was healthy 32 s after five nodes joined five, and the last seconds went only on members that moved to spread the load.

**Cause.** The controller pinged, polled and changed the catalog for one group after another. On full cores that took 2 s a group.

**Fix.** It polls the groups side by side, and begins all the moves that are due in one change. Each group still replaces one member at a time, and only
while it is whole. To replace two at once would be quicker, but four of the seven voters would then be a quorum in two zones.

**Cost.** None.

**Test.** `TestTheMovesOfSeveralShardsBeginInOneChange` and `TestNoMemberIsMovedToANodeThatDoesNotAnswer` in `internal/cluster/catalog`.
