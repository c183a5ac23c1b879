# All shards compacted their history together, and at full speed

- **Found by** a run of the whole target on 24 machines.
- **How it showed.** In the third minute many shards dropped history at once, at 320,000 keys a second. The machines were full, and did not catch up again.
- **Cause.** Shards grow alike, so all had grown by a third together. A new leader compacted at once. The pass over the index never rested, and deletions rested 10 ms for each sync.
- **Fix.** Each shard has its own second of each minute, and compacts then if it has grown by a 32nd. Both parts rest, but only as long as lets the compaction end in 30 s, and not at all near the quota.
  A fixed rest of 100 ms was the other choice. It deletes under 10,000 changes a second, so a busier shard would grow without end.
- **Cost.** A busy shard passes over its index every minute. History can last a minute longer.
- **Tests.** `TestBusyShardsCompactEveryMinuteAndInTurn` and `TestACompactionRestsButKeepsAheadOfWritesAndHurriesNearTheQuota`. The run on 24 machines has not been repeated with this change alone.
