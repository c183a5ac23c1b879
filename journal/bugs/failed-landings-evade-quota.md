# What a failed batch of the merge queue had stored counted against no quota

**How it showed.** A change made more than its sender's quota for a day, its swap failed, and the next push was let in.

**Cause.** [A batch was charged](landings-evade-quota.md) only if it landed or might have. But its pack stays until a worker finds
that no record names it. A plain push was not affected: it is charged before its pack is committed, and a pack that is not committed is dropped.

**Fix.** A batch is charged whatever became of it.

**Cost.** A change whose batch loses a race pays for what it made each time.

**Test.** `TestWhatAFailedPushHasStoredCountsAgainstAQuota` in `internal/server/gateway`.
