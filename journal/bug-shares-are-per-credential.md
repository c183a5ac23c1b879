# A greedy client can crowd out those who share its credential, and with several can crowd out anyone

This bug is open.

**How it showed.** Two users of one token kept all its permits for huge memory, and a third was refused after a minute. Two tokens did that to
everyone. Thirty tokens filled [a listing's room](bug-writers-pass-the-brim.md), and another's new ref was refused. With no quota, nothing counts what
[a reader's invented names](bug-invented-names-fill-the-index.md) leave in the index, just as nothing counts a writer's pushes.

**Cause.** Shares are by credential, since a user name proves nothing, and all of a trust's subjects count as one credential. Quotas are off by default.

**Fix.** None was tried. Whatever share of a finite pool each credential has, enough of them take it all. A share for each subject would multiply what one
trust can take, and a default quota would refuse some fleet's ordinary work.

**Cost.** None. Nothing is lost, and small requests go on until a disk is full.

**Test.** `TestGreedyCallersLeaveMemoryForAnother` in `internal/support/budget`, `TestCredentialsTogetherLeaveRoomInAListingForAnother` in
`internal/service/advertise`, and `TestWhatInventedUserNamesStoreIsBoundedThoughNoQuotaIsSet` in `internal/server/gateway`. All are expected to fail.
