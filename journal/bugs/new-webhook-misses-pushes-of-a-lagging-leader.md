# A new webhook missed the pushes of a lagging leader

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A shard's leader that could not reach the catalog for seconds dropped a new webhook's events, with no gap.
- **Cause.** The feed went by the policy watermark that its node had heard in replies, and a node may make no calls.
- **Fix.** Each batch now carries the watermark of the shard's own table.
- **Test.** `TestABatchCarriesItsShardsPolicyWatermark`.
- **Cost.** Such a leader's events wait until its catalog has caught up.
