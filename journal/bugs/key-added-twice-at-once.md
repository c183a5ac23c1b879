# Two additions of one key at once were both acknowledged, and one was lost

**How it showed.** A script added one SSH key for two repositories, side by side. Both calls succeeded, and the second overwrote the first.
Likewise two revocations at once left no lasting token for an administrator. A model testing clients found both.

**Cause.** The check was made on the node's copy, and the write that followed was unconditional.

**Fix.** The leader refuses an addition if [a rival has come since the check](two-credentials-one-name.md). The revocation of an
administrator is a compare-and-swap, as a change of policy is.

**Cost.** Those revocations take turns with each other, and with changes of policy.

**Test.** `TestChecksOfCredentialsHoldForChangesMadeAtOnce` in `test/operations`.
