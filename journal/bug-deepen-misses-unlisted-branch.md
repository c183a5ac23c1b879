# `--deepen` passed over an unlisted branch that was stacked on a deleted one

**How it showed.** The fetch succeeded and left that branch's boundary where it was. Git's own server moves it.

**Cause.** For a commit on a shared line that had lost its ref, the gateway asked only whether a listed ref reached it.

**Fix.** It asks the refs that the caller has fetched with a depth, which are noted in the index, then the caller's
listing, and then all the refs, up to 32,768 in all (I7). In any other order a crowd could hide the ones that matter.

**Cost.** Up to two index entries, which no one waits for, for each ref but trunk that a fetch with a depth wants. Such
a `--deepen` may read 32,768 records. In a larger repository it still passes over an unlisted branch that it does not
want, if the clone's token and user name have both changed, or have since fetched 4,096 other refs.

**Test.** `TestDeepeningMovesTheBoundaryOfABranchThatWasStackedOnADeletedOne` in `internal/service/fetch`.
