# An open SSH connection kept the rights of a key that was revoked and added again with fewer

**How it showed.** A key that was now read-only moved trunk, over a connection from before.

**Cause.** A recheck asked only whether a record with the same ID existed, and a key's ID is the hash of the key. So is a trust's,
of its issuer and audience.

**Fix.** An identity names the very record that made it, by its time of creation (`auth.Issue`). Sessions, streams, the watch on
long requests and the merge queue all compare that. The watch also missed the revocation of a credential that had expired, and no
longer does.

**Cost.** A change for the merge queue has a new field.

**Test.** `TestAnOpenSSHConnectionLosesTheRightsOfItsRevokedKey` in `test/attacks`.

**Found by** the review of bd82da2.
