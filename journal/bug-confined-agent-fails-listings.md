# An agent that was confined to its own prefix made every clone and fetch fail

**How it showed.** It made 700 refs with long names, and with its next token 100,100 more. Listings then failed with
"too many refs to list".

**Cause.** The first token's refs counted as another's, and had to stay listed as exceptions. Their names did not fit in
the policy, so the crowd was not unlisted.

**Fix.** [Near the ceiling](bug-writer-fails-listings.md), exceptions that a confined maker could as well delete get half of the free room, and the rest
are unlisted and counted in the policy's reason. Exceptions and narrow prefixes also leave some room free, so that one
crowd cannot keep a later one out of the policy.

**Cost.** Exceptions have 224 KiB of a policy, and not 256.

**Test.** `TestAConfinedCrowdIsUnlistedAtTheCeilingThoughItsExceptionsDoNotFit` in `internal/service/advertise`.
