# A failed fetch forgot a named branch

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** An unlisted branch was fetched by name, deleted, fetched in vain, and made again. `git fetch --prune` then dropped it.

**Cause.** To save a trip, a fetch wrote its hint while it read the ref. If the ref was absent it removed that hint, and the earlier one with it.

**Fix.** The guess is gone. A fetch hints only the refs that it has found.

**Cost.** A fetch by name that waits for its hint takes two trips within the cluster, where it took one. A fetch of an absent name saves two writes.

**Test.** `TestAFetchOfAnAbsentNameDisturbsNoHint`.
