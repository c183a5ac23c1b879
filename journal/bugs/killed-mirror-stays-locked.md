# A mirror that was killed never ran again with the same cache

**How it showed.** The outside check, with seed 601, killed a mirror inside `git init`. Every later run failed with "could not lock config file".

**Cause.** Git leaves its lock files when it is killed, and cannot know that their owner is dead. After a power cut its unsynced objects are empty too.

**Fix.** A mirror holds its cache by `flock`, so any lock that it finds there is stale. A second mirror takes another folder. If the last one did not
close the cache, the locks are removed, and the cache is emptied unless `git fsck --connectivity-only` passes. To empty it after every crash would be simpler, but costs a whole clone.

**Test.** `mirror-killed.txtar`.
