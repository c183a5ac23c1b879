# A node that was paused let a writer delete the trunk that was named meanwhile

**How it showed.** `PUT /api/v1/repos/REPO` made `master` trunk while one node was paused. A deletion of `master` that was then sent
to that node succeeded. A model testing clients under faults found it.

**Cause.** Naming a trunk changes the rules, and did not raise the shards' policy watermark as a change of policy does.

**Fix.** It raises it. It also refuses if trunk is no longer the branch that it found to have no commits.

**Cost.** To name a trunk takes every shard.

**Test.** `TestANewTrunkIsEnforcedByTheShards` in `internal/server/api`.
