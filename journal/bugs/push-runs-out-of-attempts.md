# A push met a pack that was gone at each of its eight attempts

- **Found by** `make faults SEED=1 ONLY=five-replicas`, whose grace period is 2 s.
- **How it showed.** While nodes joined and every shard was slow, a push failed after 17 s with "pack no longer exists".
- **Cause.** A new attempt did nothing differently. The log does not say which of these the push met.
  1. A push took no lease, so one that was slower than the grace period lost a busy trunk's packs every time.
  2. A shard that takes over 250 ms is passed over for the index's copy of the record, even if that copy has just led to a pack that is gone.
  3. The base of a thin delta was looked up only twice, and the failure was kept for the other attempts.
- **Fix.** After one such failure a push takes a lease. After two it waits for a slow shard, and so does a fetch. A base gets eight lookups.
- **Cost.** A request that needs a lost pack while a shard is down takes some seconds longer to fail.
- **Test.** `TestASlowPushOutlastsTheCompactionsOfTrunk` and `TestARequestThatACopyKeepsLeadingToNoPackWaitsForTheShard`.
