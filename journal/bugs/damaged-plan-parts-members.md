# One flipped bit in a group's record of its plan put the leader a revision ahead of the others

**How it showed.** The row was damaged on a running leader, which was then given an older plan. It wrote that plan, and the
others did not. Until it stopped, it could have [acknowledged swaps that they refused](flipped-mod-revision.md).

**Cause.** The write was conditional on the row's value. What stands in for a damaged row has the right revision, but no value.

**Fix.** The leader reads the row, and the write is conditional on its revision, as every other is.

**Cost.** One more read before a change of membership.

**Test.** `TestADamagedPlanMakesNoMemberDecideOtherwise` in `internal/cluster/etcdgroup`.
