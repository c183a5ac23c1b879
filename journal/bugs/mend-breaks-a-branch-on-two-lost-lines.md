# A mend from an undone future's backup broke a branch that rested on two lost lines

**Found by** reading [the fix for one line](mend-from-an-undone-backup-breaks-a-borrower.md).

**How it showed.** A branch merged trunk and another shared line, and both were lost. Trunk was filled with the same commits in another order,
and then the other line was filled. The branch lacked its parent, and nothing was marked as lost.

**Cause.** The trial took "I could not tell" for "it fits", in four ways:

- It passed over a borrower that rested on another loss.
- It took any order to do for one that covers all of a slice, though a slice that ends within a gap may hold other commits.
- It let a borrower's first root speak for the rest, though covers do not grow along a line.
- It did not compare a line that it made whole with what the record says that its tip covers.

**Fix.** Each surviving root and tip is judged by itself. If it names a commit of the slice, and another loss keeps it from being verified, the slice is refused.
A line that becomes whole has its tip verified.

To leave the check to the second line's trial would miss a pack that comes back by itself, and two trials at once. To refuse for every root that
cannot be verified was tried: a tag on a lost branch then kept a sound backup from mending trunk.

**Test.** `TestAMendBreaksNoBranchThatRestsOnTwoLostLines`, `TestAMendChecksABranchThatForksWhereASliceEnds`, `TestAMendChecksEveryCommitOfABorrower`,
`TestAMendChecksTheTipOfALineThatItMakesWhole`.

**Cost.** A doubted backup may be refused for two lost lines that one branch merges, though its order is right. It is then restored under another name, for a mend from a clone.
A trial reads every root of each borrower. That was not timed.

**A fifth way** was closed later. A borrower whose own pack is lost cannot say which order it relies on, and was passed over. If that pack came back by itself,
or from a backup that is remembered, nothing had compared the two. Now such a borrower fails the trial, unless the slice can have only one order: each of its commits
is a parent of the next, and it reaches the end of its gap. `TestAMendKeepsTheOrderForABorrowerWhoseOwnPackComesBack` shows it.

To check the pack when it comes back would only name the damage, since by then trunk has the wrong order for good. To refuse always would keep any doubted backup from
mending trunk together with a branch. The cost is that a doubted backup with merges, or with several slices in the gap, is refused while such a branch is lost.
A mend from a clone of it is safe, since that gives trunk a new line.
