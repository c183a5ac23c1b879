# `fsck` rebuilt each object once for every line that had copied it

**How it showed.** After 20 minutes of `bucket`, the check of the small repository whose trunk is forced took 52 s of the 90 that are allowed, and more each time.

**Cause.** Each force-push has the branches copy what they can no longer borrow, so most entries there are copies. Each was inflated and hashed. And for each position, the check read the last root of each base again.

**Fix.** A check remembers the base and the links of an entry that it has rebuilt, by a hash of its bytes. A copy must still lead to those on its own line. A base's last root is read only if a position needs more of it than the last one did.
Twice as many refs are checked at once.

**Cost.** Up to about 50 MB more for a check.

**Test.** `TestACopyOfAnEntryIsNotRebuilt` and `TestWrongHistoryFailsThoughItsChecksumsAreRight` in `internal/maintain/fsck`.
