# A clone was served from a deleted twin

**Found by** a model testing from outside.

**How it showed.** A commit was pushed to a scratch branch too, which was deleted. A later clone failed with "pack no longer exists" when that grace period ended.

**Cause.** Git sends ids, and the search took the first line that had one. The cache names the latest, and a lease keeps no dropped line.

**Fix.** A copy on a pinned line is a last resort. A whole clone of over 1 MiB also prefers a listed ref to one that only the id led to.

**Cost.** A fetch of dropped history asks the shards once more, and such a clone makes one listing.

**What is left.** A shallow or incremental fetch may still rest on a stranger's live branch, since to list for each would tax every fetch by id.
It fails only if that branch is dropped while it runs, and it then lasts a whole grace period more.

**Test.** `TestAWantIsServedFromTheLineThatLastsAsLongAsItsRef`.
