# A revoked administrator recovered the groups from a node that had missed the revocation, and was back for good

**How it showed.** After a power cut that node started first, and obeyed the token's `recover`. The other two then gave
up their intact data, and with it the revocation and an acknowledged push.

**Cause.** A recovery must work without the catalog group, so it was allowed by the node's own copy: the very one that
it brings back.

**Fix.** Either the catalog group vouches for the token, or the request has a key that follows from the cluster's
secret. The key is not the first token, which can leak and be revoked like any other.

**Cost.** While the catalog group is down, `coppice recover` needs `--secret-file`, `COPPICE_SECRET_FILE` or
`COPPICE_SECRET`.

**Test.** `TestATokenAloneCannotRecoverTheCatalogThatHasIt` in `test/operations`.

**Found by** the review of bd82da2.
