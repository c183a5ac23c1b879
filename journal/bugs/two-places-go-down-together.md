# One outage took two of a caller's places

**Found by** a model testing from outside. Each case was a clear refusal, and nothing was lost or shown wrongly.

| When | What failed | Cause | Fix |
|---|---|---|---|
| Two nodes died, after others were removed | all pushes of some user names, on every shard | A shard was compared only with each domain's first, so `{5,6,7}` joined `{3,5,7}`, and `{2,6,7}` began another domain. | Domains that a chain of shared majorities links are joined, while three are left. |
| A new shard died while three nodes grew to nine | every plain push | The rows were built only once the slots had moved. | Balancing is a pure function, so the layout is built from its outcome, and the slots wait for that. |
| Three nodes of six or seven died, with five replicas | every plain push | Any two shards share a majority, so there are no rows, and yet some went down alone. | Such a cluster gives all its shards the same members. |

**Wrong guesses.** That the balancer would have to follow a stored plan: it already makes the same moves from the same state. That nodes of 0.5 would undo a joined layout for ever: one
worker builds at a time, so they do so once for each change of that worker. That rows could serve the third case: in a split of three and three, each side has half of the shards, and both cannot go on.

**Cost.** A cluster of under three domains that grows writes its rows, and a second copy of its names, before any slot leaves it. The slots wait a minute at most, since a full shard can build nothing.
With five replicas, a sixth and a seventh node hold no shard, and an outage of three members stops all shards. An upgraded cluster moves members for that once no node runs 0.5.

**What is left.** A chain stays if to join it would leave under three domains. While a cluster that has three grows, two places may move to the same new nodes until the rows follow.

**Test.** `TestNoTwoNodesTakeTwoDomains`, `TestAChainOfShardsLeavesThreeDomains`, `TestAClusterThatIsGrowingFromOneSetOfNodesKeepsRows`, `TestSlotsWaitForTheRowsToGoAheadOfThem`
and `TestNoShardGoesDownAloneInAClusterTooSmallForTwoDomains`. `TestNoTwoNodesTakeTwoDomainsOfSevenThatWereNine` is expected to fail.
