# Git LFS over SSH failed with "the server met a bug"

**Found by** `lfs.txtar`, before any release had it.

**How it showed.** `git-lfs-authenticate` panicked for a key that was not an administrator's, so no file could be pushed.

**Cause.** A fix made every request need a budget, and this one route was given none.

**Fix.** It has a fetch's budget, as the same service does over HTTP.

**Cost.** None.

**Test.** `lfs.txtar`.
