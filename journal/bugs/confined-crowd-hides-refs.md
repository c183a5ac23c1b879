# A confined token could have others' refs unlisted

**How it showed.** Another credential had 80 refs with long names within a token's patterns. The token took the listing past its brim,
and 76 of those refs left everyone's listings, so a `git fetch --prune` would have pruned them.

**Cause.** [To keep listings from failing](confined-agent-fails-listings.md), exceptions that did not fit in the policy were dropped, if the crowd's
maker could as well delete those refs. But a deletion obeys the rules and is logged, and this did neither.

**Fix.** No exception is dropped. [The brim](writer-fails-listings.md) now keeps such a listing from its ceiling.

**Cost.** That token is refused new listed refs from 75,000 on, until an administrator unlists its prefix or raises the limit.

**Test.** `TestAConfinedCrowdWhoseExceptionsDoNotFitHidesNothingAndFailsNoListing` in `internal/service/advertise`.
