# In a rolling upgrade, an old node strips the issuer's key from a waiting change (open)

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** A new node queued the change, and an old one saved it again. After `upgrade finish` the key was withdrawn, and the change landed.

**Cause.** 065f5527 does not know the field, and leaves it out. Its own changes lack it too.

**Fix.** None. The key cannot be learnt again. To drop all such changes would lose sound ones. The gap lasts only as long as the token, and is what 065f5527
had. The changelog says so.
