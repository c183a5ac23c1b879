# In a rolling upgrade, an old node strips the issuer's key from a waiting change (open)

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** A new node queued the change, and an old one saved it again. After `upgrade finish` the key was withdrawn, and the change landed.

**Cause.** 065f5527 does not know the field, and leaves it out. Its own changes lack it too.

**Fix.** None. The key cannot be learnt again. The gap lasts only as long as the token, and is what 065f5527 had. The changelog says so.

| Way | Why not |
|---|---|
| Keep the key in a record that old nodes leave alone | The changes that they queued themselves would still lack it. |
| Tie the change to all the keys that are published now | Its own may have been withdrawn already. |
| Spare changes whose tokens have expired | The expiry is lost too, and a token's life has no bound. |
| Drop every such change from format 4 on | Built in c5297e54, and undone. It also dropped each sound change that waited at `upgrade finish` or came from a backup of 065f5527, and what users stored must open whole. |
