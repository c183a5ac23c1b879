# In a rolling upgrade, an old node strips the issuer's key from a waiting change

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** A new node queued the change, and an old one saved it again. After `upgrade finish` the key was withdrawn, and the change landed.

**Cause.** 065f5527 does not know the field, and leaves it out. Its own changes lack it too.

**Fix.** From format 4 on, a change is dropped as `refused` if it rests on an issuer's published key and does not name that. It passes to anyone who has pushed it again through a new node.

| Way | Why, or why not |
|---|---|
| Keep the key in a record that old nodes leave alone | The changes that they queued themselves would still lack it. |
| Tie the change to all the keys that are published now | Its own may have been withdrawn already. |
| Spare changes whose tokens have expired | The expiry is lost too, and a token's life has no bound. |
| **Drop it** | Chosen. Its author is told, and can push again. |

**Cost.** Sound changes are dropped too, if they still wait at `upgrade finish`, or come from a backup of 065f5527 into a cluster that has their trust.
Until format 4 such a change lands, as it did in 065f5527.

**Test.** `TestAChangeThatLostItsIssuersKeyDoesNotLandInFormat4`.
