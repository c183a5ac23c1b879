# A recovery that loses a deletion can bring back `x` beside `x/y`

This bug is open for the time between a recovery and the search that follows it, and for a pair of which neither can be renamed.

**How it showed.** `x` was deleted, and `x/y` was made on another shard. A recovery undid the deletion, and both existed. Git cannot clone the two.

**Cause.** `coppice recover --accept-loss` takes one shard back in time, and the rule that keeps the names apart spans two.

**Fix.** Once it has restored the markers, the controller renames one of each pair to `refs/recovered/NAME-TIP`, and logs a warning. It takes the
one that moved less lately, unless that is trunk or protected. Only clocks tell which came back, but a wrong choice loses no history.
At first it went on with a ref that had meanwhile been protected or made trunk, or whose rival had been deleted, and it tried for ever if the new name
was taken. It now looks again before each swap, and if the name is taken, puts a random word in place of the tip. To have both the tip and the word would make a long name too long.
While the deletion failed, each try then made one more copy, so a try now looks for the copy of an earlier one.
A renaming that it gives up may leave its copy behind.
One that has to wait [holds up no other](one-clash-holds-up-the-rest.md).
To leave no time at all, the recovered shard could serve nothing until every other had been searched, and those may be stuck too.
If both are protected, to rename either might delete a protected ref that no one ever deleted. That choice is the operator's, and the clone's failure loses nothing.

**Cost.** One more scan of every repository's refs after a recovery. Until it ends, each creation still needs every shard.

**Test.** `TestOfRefsThatClashAfterARecoveryOneIsRenamedAndNoneIsLost`, `TestARenamingThatIsTriedAgainMakesOneCopy` and
`TestARefIsNotRenamedOnceItHasMovedOrBeenProtectedOrNoLongerClashes` in `internal/service/push`, and
`TestARepositoryCanBeClonedThoughARecoveryBringsBackRefsThatClash` in `test/operations`.
`TestARecoveryBringsBackNoRefBesideADirectoryOfItsName` in `internal/repo/refdb` shows the time before the search, and is expected to fail.
