# A recovery that loses a deletion can bring back `x` beside `x/y`

**How it showed.** `x` was deleted, and `x/y` was made on another shard. A recovery undid the deletion, and both existed. Git cannot clone the two.

**Cause.** `coppice recover --accept-loss` takes one shard back in time, and the rule that keeps the names apart spans two.

**Fix.** Once it has restored the markers, the controller renames one of each pair to `refs/recovered/NAME-TIP`, and logs a warning. It takes the
one that moved less lately, unless that is trunk or protected. Only clocks tell which came back, but a wrong choice loses no history.
At first it went on with a ref that had meanwhile been protected or made trunk, or whose rival had been deleted, and it tried for ever if the new name
was taken. It now looks again before each swap, and if the name is taken, puts a random word in place of the tip. To have both the tip and the word would make a long name too long.
While the deletion failed, each try then made one more copy, so a try now looks for the copy of an earlier one.
A renaming that it gives up may leave its copy behind.
One that has to wait [holds up no other](one-clash-holds-up-the-rest.md).
If both are protected, to rename either might delete a protected ref that no one ever deleted. That choice is the operator's.

That left the time before the search, and such pairs, in which Git was shown both and gave up halfway while `status` said healthy. Now a gateway refuses any
listing that would have both, from the recovery until the search has found none. `status` says `repairing` meanwhile, and gives the command for a pair that is left.
We did not keep the recovered shard from serving until then: a renaming is a push, which needs that shard, so the store would have needed a second class
of caller. And one protected pair would have stopped every repository.

**Cost.** One more scan of every repository's refs after a recovery. Until it ends, each creation still needs every shard.

**Test.** `TestOfRefsThatClashAfterARecoveryOneIsRenamedAndNoneIsLost`, `TestARenamingThatIsTriedAgainMakesOneCopy` and
`TestARefIsNotRenamedOnceItHasMovedOrBeenProtectedOrNoLongerClashes` in `internal/maintain/names`, and
`TestARepositoryCanBeClonedThoughARecoveryBringsBackRefsThatClash` in `test/operations`.
