# One damaged file in Git LFS stopped a whole mirror

**How it showed.** A model testing 065f5527 from outside found it. No ref and no other file came.

**Cause.** Any failure but "missing" ended the round.

**Fix.** The other files are copied, and only the refs that need a failed one are held. The round still fails.

**Cost.** After such a failure, a walk for each ref, for up to a minute.

**Test.** `mirror-passes-a-damaged-file.txtar`.
