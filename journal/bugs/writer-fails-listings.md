# One writer could make every clone and fetch fail

**How it showed.** A token with no patterns made 100,000 refs among others' refs, whose names did not fit in the policy as exceptions. Or any token
made them under a prefix that is always listed. Listings then failed with "too many refs to list".

**Cause.** Such refs cannot be unlisted without hiding others', and nothing stopped them from being created.

**Fix.** Past three quarters of the ceiling, a credential that has more listed refs than the limit is refused new ones, once a review has found
nothing to unlist. The check comes before each swap, since one push can hold a quarter of a million refs. To refuse everyone there would let the
writer stop others' new branches instead.

**Cost.** That refusal. Every hundredth listed ref that a node creates waits for a refresh, unless a shard is down.

**Test.** `TestNoOneCredentialTakesAListingToItsCeiling` in `internal/service/advertise`.
