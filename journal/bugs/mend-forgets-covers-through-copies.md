# After a mend from a complete clone, some clients were sent incomplete packs

**How it showed.** `staging` began at the tip of `develop`, and moved on to trunk, which had copied develop's commits.
Develop was mended in another order. A clone of staging that fetched develop then lacked a commit, and `fsck` passed.

**Cause.** Only a root with a lost parent made a claim. Staging's commit covered some of develop, but reached it through
trunk's copies, which had survived.

**Fix.** A root claims any covers that end inside the gap and that no surviving parent explains. If the order breaks
that claim, a walk through the surviving lines finds which lost commits it reaches. The index now advises which commits
the line had copied: of 3,000 tangled histories that took the refusals from 14 to 4, each of which had several damaged
lines.

**Cost.** None.

**Test.** `TestWhatABranchCoversByWayOfCopiesStaysCovered` and `TestNoFetchIsIncompleteWhileOnlySomeRefsAreMended` in
`internal/maintain/mend/fetch_test.go`.

**Found by** the review of bd82da2.
