# A mirror took its own deletion for a person's

**How it showed.** A model testing 18740ce7 from outside found it. After a crash, or a round under another token, it deleted a branch that the old server had restored.

**Cause.** The agreement was written after the update, and only in its credential's set.

**Fix.** Credentials share each [agreement](../mirror-agreements.md), the log says who deleted a ref, and an agreement is in doubt while a push out is under way.

**Cost.** One more write for each ref that goes out.

**Test.** `mirror-destroys-only-on-proof.txtar`.
