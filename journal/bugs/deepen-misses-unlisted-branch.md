# `--deepen` passed over an unlisted branch that was stacked on a deleted one

**How it showed.** The fetch succeeded and left that branch's boundary where it was. Git's own server moves it.

**Cause.** For a commit on a shared line that had lost its ref, the gateway asked only whether a listed ref reached it.

**Fix.** It asks the refs that shallow clones have fetched, which are noted in the index, then the caller's
listing, and then all the refs, up to 32,768 (I7). In any other order a crowd could hide the ones that matter.

**Cost.** Index entries, which no one waits for, for each ref but trunk that a shallow fetch wants. Such
a `--deepen` may read tens of thousands of records. In a larger repository [one case remained](clone-under-new-names.md).

**Test.** `TestDeepeningMovesTheBoundaryOfABranchThatWasStackedOnADeletedOne` in `internal/service/fetch`.

**Found by** the review of bd82da2.
