# Minted token blocks its own revocation

**Found by** a model testing 065f5527 from outside.

**How it showed.** A token that kept revoking its children had its parent refused with 429.

**Cause.** A root and all its descendants shared one pace and one count.

**Fix.** Each generation, of each subject, has its own. One for each token would bound nothing.

**Test.** `TestATokenThatRevokesWithoutPauseIsStillRevokedByItsParent`, `TestATokenThatFillsItsAllowanceIsStillRevokedByItsAncestors`.

**Cost.** A family may revoke nine times as fast. Revocations have a field that 065f5527 ignores.
