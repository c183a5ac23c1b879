# In a rolling upgrade, an old node stripped the issuer's key from a waiting change

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** A new node queued the change, and an old one saved it again. After `upgrade finish` the key was withdrawn, and the change landed.

**Cause.** 065f5527 does not know the field, and leaves it out. Its own changes lack it too.

**Fix.** The key cannot be learnt again, so the migration to format 5 [holds such a change](../held-changes.md) until it is pushed again.

| Way | Why not |
|---|---|
| Keep the key in a record that old nodes leave alone | The changes that they queued themselves would still lack it. |
| Tie the change to all the keys that are published now | Its own may have been withdrawn already. |
| Spare changes whose tokens have expired | The expiry is lost too, and a token's life has no bound. |

**Test.** `TestWhatRelease3LeftInItsMergeQueuesIsPutRight`, `TestAHeldChangeWaitsUntilItIsPushedAgainAndHoldsUpNoOther`.
