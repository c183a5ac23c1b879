# A fresh secret with a machine gone locked everyone out

**Found by.** A model testing 065f5527 from outside.

**How it showed.** The first token had been revoked. The groups waited for the missing machine, and `status`, `resume` and `recover` all refused the new token.

**Cause.** The rescue's record is stored by the catalog group, which needed a `resume`, which needed the record.

**Fix.** A node honours that record while its own copy of the catalog meets the rescue's test. No secret that the cluster knows meets it, so a token that was
revoked stays so.

**Test.** `TestAFreshSecretsTokenWorksBeforeTheCatalogGroupDoes`.
