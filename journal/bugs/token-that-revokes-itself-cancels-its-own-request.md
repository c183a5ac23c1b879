# A token that revoked itself cancelled its own request

**Found by** a model testing from outside.

**How it showed.** If the revocation took over 250 ms, it was reported as an outage. The shards were never bound to it, and a repeat got 401.

**Cause.** A request is cancelled once its credential is revoked, and this one saves the revocation before it waits for the shards.

**Fix.** A revocation runs in a context that only its timeout ends. No other request is exempt. That costs nothing.

**Test.** `TestATokenThatRevokesItselfIsToldThatItDid`.
