# After the catalog group was recovered, a new repository could get a forgotten one's id, and its branches

**How it showed.** `coppice recover` was interrupted, or a script created a repository while it ran. The new repository
listed the branches of one that the survivor had missed.

**Cause.** The group served as soon as it ran, and the caller raised the ids afterwards, in two more writes.

**Fix.** The leap is the leader's own first write, and the head says in which recovery epoch it was made. Until then the
group serves nothing. Repositories leap by a random million or two, so two recoveries from one history differ too.

**Cost.** None.

**Test.** `TestARecoveredCatalogGroupDoesNotReuseEpochsOrIDs` in `internal/cluster/catalog`.

**Found by** the review of bd82da2.
