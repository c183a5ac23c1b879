# A large file that had changed much could not be checked out or edited

**How it showed.** After three pushes of a file of 120 MiB, each with 50 MiB changed, a shallow clone, a partial clone's
checkout and the push of a small edit all failed for want of memory.

**Cause.** A read inflated and held every delta of a chain on its way down to the base. A push bounded a chain only by
its length, so a long chain of large deltas could also spend a request's work.

**Fix.** A read follows only the headers, holds memory for two versions and a batch of small deltas, and inflates each
delta as it applies it. The small deltas of any large object are composed, as a wide tree's were. A push ends a chain
once a delta's size times its depth passes 256 MiB.

**Cost.** A file whose deltas are over 5 MiB is stored whole more often: with deltas of 50 MiB, every sixth version.

**Test.** `TestAChainOfLargeDeltasIsReadInTheMemoryOfAFewVersions` and `TestNoChainOfALargeFileIsMuchWorkToRead` in
`internal/service/push`.

**Found by** the review of bd82da2.
