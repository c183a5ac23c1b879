# `--deepen` cut trunk after a branch was deleted

**Found by** a model testing 065f5527 from outside.

**How it showed.** Among 33,000 refs, a full clone of `main` fetched a large branch at depth 1. The branch was then deleted.
After `git fetch --deepen=2 origin main`, `main` had 7 of its 20 commits.

**Cause.** With too many refs to scan, a commit of the boundary on a shared line is assumed to be reached by some ref. The walk from it led
into trunk, and put an edge there.

**Fix.** `--deepen` now [counts from the wants](../deepening.md), and asks no ref. A first fix, which guessed when an end should stay, still cut a branch that borrowed from the deleted one.

**Cost.** A branch that is not wanted is not deepened, as with Git 2.54.

**Test.** `TestDeepeningAWholeTrunkCutsNothingBesideAShallowTopic` and `TestAmongACrowdADeletedBranchCutsNoBranchThatBorrowsFromIt`.
