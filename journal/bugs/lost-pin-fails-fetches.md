# A lost pack of a deleted branch stopped fetches of trunk

**How it showed.** `fsck` passed, and a client that had the branch was told "pack no longer exists". So it was with a
branch that still existed, until a worker had marked its pack.

**Cause.** A search took every missing pack for a sign that its records were out of date, and began again.

**Fix.** A search for haves goes on past any pack that has no copy, and every search goes on past a pin's. A want that
is found nowhere else fails with that error, and not with "not our ref".

**Cost.** None.

**Test.** `TestTrunkCanBeFetchedByWhoeverHasABranchWhosePackIsGone` and `TestAWantIsFoundPastAPinWhosePackIsGone` in
`internal/maintain/mend`.

**Found by** the review of bd82da2.
