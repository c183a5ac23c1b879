# A lost pack that came back was believed, though its base had been mended in another order

**How it showed.** Trunk and a branch had each lost a pack, and trunk was mended from a clone that lacked the branch.
Then the branch's copy came back. Fetches of the branch, and by whoever had it, lacked commits.

**Cause.** The mark came off any pack that could be read, and no mend of the branch was there to check its claims.

**Fix.** If a base has been mended since, the mark comes off only after the check that a mend makes. Meanwhile a fetch
of the branch is sent all that was mended, so its owner can fetch it, delete it and push it again. A repair that moves
the pack's copies leaves the mark alone. [Four ways past that check](found-pack-escapes-the-check.md) were closed later.

**Cost.** A pack that a repair has copied stays marked until the next scan.

**Test.** `TestABranchThatTheCloneLackedMisleadsNoFetch` in `internal/maintain/mend/order_test.go`.
