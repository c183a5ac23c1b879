# One cut link had `status` say that the cluster was down

**Found by** a model testing from outside.

**How it showed.** A gateway that could not call a shard's leader took pushes, but said that the shard had no leader, and named no cut link.

**Cause.** `status` and `can-stop` asked nodes and members only over the links of the node that was asked.

**Fix.** A silent node is pinged through others. If it answers, the groups are examined again by that way, and the link is tried and named. A group that is stuck even so is described as before, since `recover` and `resume` use direct links, and what they may lose depends on those.

**Cost.** A silent node can add a second to `status`, and a cut link about two more. Nodes of 065f5527 relay nothing, so the fix needs an upgraded third node.

**Test.** `TestStatusHearsFromAShardsLeaderThatOnlyOthersCanCall`.
