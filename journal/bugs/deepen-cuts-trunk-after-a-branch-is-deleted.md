# `--deepen` cut trunk after a branch was deleted

**Found by** a model testing 065f5527 from outside.

**How it showed.** Among 33,000 refs, a full clone of `main` fetched a large branch at depth 1. The branch was then deleted.
After `git fetch --deepen=2 origin main`, `main` had 7 of its 20 commits.

**Cause.** With too many refs to scan, a commit of the boundary on a shared line is assumed to be reached by some ref. The walk from it led
into trunk, and put an edge there.

**Fix.** An edge behind such a commit is left out if the wants reach it without passing the old boundary. Such commits must still move, or a live
borrower's boundary never would. Only the history of the wants is spared, and only its first 65,536 commits.

**Cost.** In that case a fetch walks the wants' history, and may send more than Git's server would.

**Test.** `TestDeepeningAmongACrowdCutsNoHistoryBehindADeletedBranch`.
