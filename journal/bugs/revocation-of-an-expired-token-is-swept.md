# Revocation of an expired token is swept

**Found by** a model testing 065f5527 from outside.

**How it showed.** Changes of expired minted tokens landed after those were revoked.

**Cause.** A revocation was swept an hour after its token's expiry, but a change waits for a week.

**Fix.** It is kept for eight days after the expiry, under a second and larger bound.

**Test.** `TestRevocationsAreBoundedForEachRootAndSweptOnceSpent`.

**Cost.** A larger catalog. A stored credential may keep 320,000 revocations, and each generation below it half as many. Nodes of 065f5527 still sweep early.
