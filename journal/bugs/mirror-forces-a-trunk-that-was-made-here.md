# A mirror forced back a trunk that was made here

**How it showed.** A model testing 18740ce7 from outside found it. The old server was put back from a backup, and trunk lost two pushes on both sides.

**Cause.** Any move away from the agreed tip there was taken as meant.

**Fix.** A ref that was made or last pushed to here takes only fast-forwards: see [agreements](../mirror-agreements.md).

**Cost.** A real force-push or deletion of such a ref must be made on both sides.

**Test.** `mirror-destroys-only-on-proof.txtar`.
