# An agent that was confined to its own prefix made every clone and fetch fail

**How it showed.** It made 700 refs with long names, and with its next token 100,100 more. Listings then failed with
"too many refs to list".

**Cause.** The first token's refs counted as another's, and had to stay listed as exceptions. Their names did not fit in
the policy, so the crowd was not unlisted.

**Fix.** The crowd's maker is [refused new listed refs](writer-fails-listings.md) well short of the ceiling. Exceptions and narrow prefixes also
leave some room free, so that one crowd cannot keep a later one out of the policy. A first fix unlisted the exceptions that did not fit,
and so [hid others' refs](confined-crowd-hides-refs.md).

**Cost.** That refusal. Exceptions have 224 KiB of a policy, and not 256.

**Test.** `TestAConfinedCrowdWhoseExceptionsDoNotFitHidesNothingAndFailsNoListing` in `internal/service/advertise`.

**Found by** the review of bd82da2.
