# Repeated API commit lands twice

**Found by** a model testing 065f5527 from outside.

**How it showed.** The repeat of a commit to `refs/for/main` landed again, and undid the revert of the first, if someone had edited a nearby line.

**Cause.** Each try had its own date and id. A request with no options was not searched for, since the rebase was trusted to know its patch. But a patch id includes context.

**Fix.** Every request to a queue is searched for on its branch. Its tries also [share a date](overlapping-repeat-lands-twice.md).

**Test.** `TestARepeatThatLandedAmongOtherLinesDoesNotUndoItsRevert`.

**Cost.** Each such request walks the commits that have landed since its parent, up to 10,000.
