# Restored change outlives revocation

**Found by** a model testing 065f5527 from outside.

**How it showed.** In a restored repository, a waiting change landed after its token was revoked.

**Cause.** Every restored change was exempt from revocation, since a backup need not bring credentials.

**Fix.** The end of a restore, and each round of the queue, tie a change to the cluster's record of its credential. Only changes with no such record stay exempt, among them any whose credential was revoked before the restore and not brought back.

**Test.** `restored-change-revoked.txtar`, `TestAChangeThatWasRestoredEarlierEndsWithItsCredential`.

**Cost.** One write for each restored change.
