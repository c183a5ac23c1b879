# Refs expired while their repository was being restored

**Found by** a model testing 065f5527 from outside.

**How it showed.** A slow restore succeeded without them. A resumed one left them unpushable.

**Cause.** Expiry did not ask whether a repository was served.

**Fix.** Nothing expires in a hidden repository, and a time to live counts from no earlier than `Repo.Revealed`, which a restore and an undeletion set.

**Test.** `TestATimeToLiveDoesNotRunWhileARepositoryIsHidden`.

**Cost.** One field in the catalog. A node of 065f5527 ignores or drops it, which gives the old rule.
