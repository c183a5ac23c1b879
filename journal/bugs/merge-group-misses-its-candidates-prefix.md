# A webhook for `refs/queue/` heard no `merge_group`

**Found by** a model reading 065f5527.

**How it showed.** With `--prefix refs/queue/ --event merge_group`, no event was ever stored.

**Cause.** The event was matched by its branch alone.

**Fix.** It is matched by its candidate's ref too.

**Cost.** Such a webhook that has every event now gets this kind as well.

**Test.** `TestAMergeGroupIsHeardByThePrefixOfItsBranchOrOfItsCandidate`.
