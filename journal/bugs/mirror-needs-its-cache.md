# A mirror failed for good once its cache was removed

**How it showed.** A model testing 065f5527 from outside found it. It neither made it again nor exited.

**Cause.** The cache was opened and checked only at the start.

**Fix.** Each round looks for it. After a failed round it is checked, at most every five minutes.

**Cost.** That check runs during an outage too.

**Test.** `mirror-finds-trunk.txtar`.
