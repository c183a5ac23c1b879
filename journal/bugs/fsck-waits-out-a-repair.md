# `fsck` could wait out a slow repair, and report nothing

**Who found it.** A model that read the history of 065f5527.

**How it showed.** It was only reasoned. The fault runs ask `fsck` whether repair has ended, so the wait eased that rule.

**Cause.** `fsck` [waits 10 s for a copy that may be on its way](../one-round.md#a-member-that-lags). Each pack had a wait of its own, however old it was.

**Fix.** Packs from before the check share the first 10 s of it.

**Cost.** A long upload that ends during a check may be reported while its last copy is on its way.

**Test.** `TestCopiesOfOldPacksShareOneWait`.
