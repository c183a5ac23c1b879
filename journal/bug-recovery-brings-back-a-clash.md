# A recovery that loses a deletion can bring back `x` beside `x/y`

This bug is open.

**How it showed.** `x` was deleted, and `x/y` was made on another shard. A recovery undid the deletion, and both existed. Git cannot clone the two.

**Cause.** `coppice recover --accept-loss` takes one shard back in time, and the rule that keeps the names apart spans two.

**Fix.** None was tried. One of the refs would have to be deleted, and to delete the wrong one loses acknowledged pushes. If both shards were recovered,
a lost deletion of `x` and one of `x/y` leave the same refs, and only clocks tell which came later. If one was, it could serve nothing until every other
shard had been searched, and those may be stuck too. So `coppice fsck` names the pair, and the operator chooses.

**Cost.** None.

**Test.** `TestARecoveryBringsBackNoRefBesideADirectoryOfItsName` in `internal/repo/refdb`, which is expected to fail.
