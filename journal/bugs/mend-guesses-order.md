# Mending from a clone that lacked a damaged branch left fetches incomplete

**How it showed.** Trunk and a branch had each lost a pack. Trunk was mended from a clone of trunk, and the branch from
its author's. `fsck` passed, and whoever had the branch was sent packs of trunk that lacked commits.

**Cause.** The first clone could not say what the branch reached, so its claims were dropped, and trunk got another
order. The branch's surviving roots still said what they covered of the old one. Nothing checked covers.

**Fix.** A line notes how far it has been mended. A fetch ignores what a have covers of that, while the have rests on a
lost pack. Before its swap, a mend checks what every root that rests on it needs and covers, and the objects that it
uses, against the new pack, and refuses if that is untrue. `fsck` now checks covers too. A mend refuses to drop a claim
of trunk's own.

**Cost.** Such a branch must be salvaged. A mend reads its borrowers a third time, and `fsck` looks up
the parents of roots that rest on mended positions.

**Test.** `TestABranchThatTheCloneLackedMisleadsNoFetch`, `TestTrunkIsNotMendedInAnOrderThatItsOwnCommitsMayNotFit` and
`TestNoFetchIsIncompleteWhileOnlySomeRefsAreMended` in `internal/maintain/mend/fetch_test.go`.

**Found by** the review of bd82da2.
