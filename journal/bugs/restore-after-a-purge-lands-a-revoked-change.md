# Once the original was purged, a restore landed a revoked token's change

**Found by** a model testing the fixes to the operator's tools from outside.

**How it showed.** A backup, a revocation, a deletion, the purge, and a restore: the change landed. `purge-drops-changes-that-the-release-restored` is the other half. A copy that 065f5527 had restored lost its changes as revoked when its original was purged.

**Cause.** A revocation left no trace, so it had to be guessed from a missing record and `CopyOf`. A purge removes records too, and both copies lacked `CopyOf`.

**Fix.** Revoking a credential that can write leaves an epitaph. A restored change is no longer tied to a record that a purge may take. If it is tied to none, it ends only on an epitaph.
`CopyOf` still covers revocations by 065f5527, which left none. It is no longer written if the original has forgotten the backup: after disks were put back,
a token that was made since the snapshot passed for a revoked one.

To know the cluster's own backups by their origin would have dropped every change whose token the purge had removed. To have the purge leave the epitaphs would have done the same after
a purge by 065f5527, or after disks were put back.

**Test.** `TestARestoredChangeEndsWithARevocationAndNeverWithAPurge`.

**Cost.** Up to 10,000 small rows in the catalog, in a form that 065f5527 knows. Older revocations are forgotten.

**Later.** After a purge, a token that 065f5527 revoked and one that it never did leave the same catalog and the same backup. So such a change is
[held](../held-changes.md) until it is pushed again: `TestARestoreAfterAPurgeHoldsAChangeWhoseRevocationMayHaveLeftNoEpitaph`.
