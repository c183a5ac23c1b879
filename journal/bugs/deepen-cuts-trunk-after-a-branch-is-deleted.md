# `--deepen` cut trunk after a branch was deleted

**Found by** a model testing 065f5527 from outside.

**How it showed.** Among 33,000 refs, a full clone of `main` fetched a large branch at depth 1. The branch was then deleted.
After `git fetch --deepen=2 origin main`, `main` had 7 of its 20 commits.

**Cause.** With too many refs to scan, a commit of the boundary on a shared line is assumed to be reached by some ref. The walk from it led
into trunk, and put an edge there.

**Fix.** Such commits stay where they are if the new boundary would have an edge that the wants reach without passing the old one. They also stay if an edge would
leave their own lines, and lie behind no other end. That spares trunk, wanted or not. Otherwise they must still move, or a live
borrower's boundary never would. At first just that edge was left out, which sent more than Git does.

**Cost.** In that case a fetch walks the wants' history, and a live borrower's end moves only if it is wanted, as with Git 2.54.

**Still open.** The request does not say what else the client has. So an edge can still cut a whole branch that is not wanted, if that borrows the deleted one's commits,
or if the edge lies behind another shallow branch.

**Test.** `TestDeepeningAmongACrowdCutsNoHistoryBehindADeletedBranch` and `TestAmongACrowdADeletedBranchCutsNoHistoryThatIsNotWanted`.
`TestAmongACrowdADeletedBranchCutsNoBranchThatBorrowsFromIt` is expected to fail.
