# Among over 32,768 refs, `--deepen` was refused for a deleted topic that nothing had borrowed

**How it showed.** A large topic was reset to a side branch that it had merged, cloned with `--depth`, and deleted. With no fault, `--deepen` of trunk
then said that it could not tell whether any ref reached the boundary. A model testing [the fix that caused it](lost-forks-stay-lost.md) found it.

**Cause.** A shared line with no notes of forks was taken to have lost them. But a push also shares a line that copies from a shared one, with no borrower.

**Fix.** That push notes the line's own ref under the line.

**Cost.** One more index entry for such a push. Workers do not restore it, so after a loss of the index the request is refused as before.

**Test.** `TestDeepeningAmongACrowdIsNotRefusedForALineThatWasSharedWithNoBorrower` in `internal/service/fetch`.
