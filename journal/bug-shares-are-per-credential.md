# A greedy client can crowd out those who share its credential, and with several can crowd out anyone

This bug is open.

**How it showed.** Two users of one token kept all its permits for huge memory, and a third was refused after a minute. Two tokens did that to
everyone. Thirty tokens filled [a listing's room](bug-writers-pass-the-brim.md), and another's new ref was refused. With no quota, nothing counts what
[a reader's invented names](bug-invented-names-fill-the-index.md) leave in the index, just as nothing counts a writer's pushes.

**Cause.** Shares are by credential, since a user name proves nothing, and for most shares all of a trust's subjects count as one credential. Quotas are off by default.

**Fix.** Only for the memory that a trust's stalled clients keep. Each subject may have a quarter of those permits, and the trust three quarters. A trust's
subjects still share its open requests and its downloads. For the rest no share can do: if each caller may take a part of a finite pool and keep it, enough
callers take it all, and one token has any number of user names. That would take pre-emption, which was not tried. A default quota would refuse some fleet's
ordinary work.

**Cost.** A subject has one huge request at a time on a node, where it had two. A trust can leave other credentials one such permit, where it left two.

**Test.** `TestTwoGreedySubjectsLeaveMemoryForAThirdAndForOtherCredentials` in `internal/support/budget` passes.
`TestGreedyCallersLeaveMemoryForAnother` in `internal/support/budget`, `TestCredentialsTogetherLeaveRoomInAListingForAnother` in
`internal/service/advertise`, and `TestWhatInventedUserNamesStoreIsBoundedThoughNoQuotaIsSet` in `internal/server/gateway` are expected to fail.
