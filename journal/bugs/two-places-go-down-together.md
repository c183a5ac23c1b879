# Open: one outage can take two of a caller's places

**Found by** a model testing from outside. Each case is a clear refusal, and nothing is lost or shown wrongly.

| When | What fails | Cause |
|---|---|---|
| Two nodes die, after others were removed | all pushes of some user names, on every shard | A shard is compared only with each domain's first, so `{5,6,7}` joins `{3,5,7}`, and `{2,6,7}` begins another domain. |
| A new shard dies while three nodes grow to nine | every plain push | The rows are built only once the slots have moved. |
| Three nodes of six or seven die, with five replicas | every plain push | Any two shards share a majority, so there is one domain, and no rows. |

**What has ended.** The error and the guide advised the URL for one branch even with two places down, where no swap can give its notices. It is now advised just where it works: with no rows, or a large owner.
That covers the last two cases.

**What is left,** and why.

- To join domains by any chain of shared majorities ends the first. Nodes of 0.5 would then call the rows unbuilt, and move them back. And a chain can leave a cluster of ten with two domains or one, which stops more users than the bug does.
  Better, and not tried, is for the placement to end such chains.
- The second needs a layout that is built from a plan before any slot moves, and a balancer that follows the plan.
- The third needs one set of members for all shards, which idles a machine or two.

**Test.** `TestTheURLForOneBranchIsAdvisedOnlyWhereItWorks`. `TestNoTwoNodesTakeTwoDomains`, `TestAClusterThatIsGrowingFromOneSetOfNodesKeepsRows` and `TestFiveReplicasOnSixNodesKeepRows` are expected to fail.
