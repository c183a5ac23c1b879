# Under heavy overload a push was not shown its own branch

**How it showed.** Six starved nodes that were offered two or three times what they could take [left a user's branch out](view-under-overload.md) of
50 advertisements in three minutes, and trunk out of two. Nothing is overwritten: the push is refused, or Git says that the branch does not exist.

**Cause.** A push's advertisement leaves out a shard that is down, so that pushes to the others go on. It cannot know which ref is to be pushed.
A shard counts as down once it has seemed so for 1.25 s, and a starved one can. The read of the view gives up too, after 5 s. That run did not
record which of the two it met, but trunk is in no view.

**Fix.** Both waits [had been lengthened](overload-hides-own-branch.md) once. They now grow with the moving average of the node's reads that
succeed, to 32 times that and up to 30 s, and a read that fails meanwhile is tried again. A small repository's advertisement waits for the view's
refs too, where it left out any shard that was slow. One run of 70 s at 1,200 pushes a second showed the bug neither before this nor after, so only the tests vouch for it.

**What is left has no fix.** A shard that falls silent while other reads are quick looks just as a paused or cut-off one does, and any wait can be
outlasted. To fail the advertisement then would stop every push of a user who has one ref on a dead shard, which the guide promises not to do. The
same holds for the nodes that keep the view.

**An attempt that was undone.** A ref that was left out was named with a zero id, so that Git would send its deletion and be refused for the true reason.
But that is a false tip. Under faults the checkers saw refs that existed go back to nothing, and `git push origin :` would have made a deleted branch again.

**Cost.** While reads are slow, the first pushes wait for a dead shard that has trunk or a ref of their view, whichever ref they push. That was 2 s
with an average read of 50 ms, and 30 s with one of 1 s. An idle node keeps its last average. Each push whose view is on dead nodes waits as long.

**The fix that held.** Such a ref is shown with the id `ffff…f`, which no ref has. Git then fails a push of it, and no longer takes it for absent. So the wait
is a fixed 1.25 s again. The price is that a fast-forward is told "fetch first". If the nodes that keep the hints are down, a ref still goes unshown.

**Test.** `TestAShardThatIsStarvedAllOfASuddenPassesNoRefOffAsAbsent`, `TestWhileReadsAreSlowAPushDoesNotWaitLongForADeadShard` and `trunk-shard-down.txtar`.
