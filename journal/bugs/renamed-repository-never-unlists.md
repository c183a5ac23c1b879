# A renamed repository never unlisted a crowd

**Found by** a model testing 065f5527 from outside.

**How it showed.** After `coppice repo rename`, agents' branches stayed listed past the limit, and the log said that the repository was not found.

**Cause.** Each node's cached state kept the old name, and used it to change the policy.

**Fix.** The state is made again when the name changes, as it is when the policy does.

**Cost.** One scan of the listed refs on each node, after a rename.

**Test.** `TestACrowdIsReportedAfterItsRepositoryIsRenamed`. Since then, [only an administrator unlists](../unlisting-by-hand.md).
