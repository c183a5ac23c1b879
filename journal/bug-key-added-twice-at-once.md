# Two additions of one key at once were both acknowledged, and one was lost

**How it showed.** A script added one SSH key for two repositories, side by side. Both calls succeeded, and the second overwrote the first.
Likewise two revocations at once left no lasting token for an administrator. A tester of clients found both.

**Cause.** The check was made on the node's copy, and the write that followed was unconditional.

**Fix.** The addition of a key or a trust, and the revocation of an administrator, are each a compare-and-swap, as a change of policy is.

**Cost.** Those changes take turns with each other, and with changes of policy. Other tokens are made and revoked as before.

**Test.** `TestChecksOfCredentialsHoldForChangesMadeAtOnce` in `test/operations`.
