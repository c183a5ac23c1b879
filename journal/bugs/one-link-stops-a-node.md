# One cut link and a revocation made a ready node refuse every push

**How it showed.** One node of six lost its link to the catalog group's leader, and an unrelated token was revoked. The node stayed ready, and answered every push with 503.

**Cause.** A revocation raises the shards' policy watermark, and a node serves no one until its copy of the catalog has reached that. The copy could come only from the
leader, over that one link. The same happened to a node that had missed a change just before the catalog group lost its majority.

**Fix.** A call that the leader does not answer is hedged through two other nodes, and a node that can find no leader takes another's word for who leads. With no leader at
all, a node takes any later copy of its own history from the nodes to which it introduces itself. To make the node unready sooner would have left it useless, and failed the
pushes of the first seconds.

**Cost.** Up to two more calls for a call to the leader that takes over 400 ms.

**Test.** `TestANodeThatCannotCallTheLeaderFollowsItThroughAnother` and `TestWithNoLeaderANodeCatchesUpFromAnothersCopy` in `internal/cluster/catalog`.
