# A full shard fenced every slow push to an old ref

**How it showed.** With 6 GiB in use, a shard is to refuse only new refs. But a push whose pack was slow to write could get no
write lease there, so the watermark could pass it at every attempt.

**Cause.** The shard refused each transaction that only added keys, and a lease is a new key.

**Fix.** It refuses a transaction that creates a ref or a directory marker. Pins expire, so it goes on taking those. To allow
leases under the old rule would have let slow creations in, since their swap also removes the lease.

**Cost.** None.

**Test.** `TestAFullShardTakesSlowPushesAndDeletionsButNoNewRefs` in `internal/store/refstore/shards/replica`.
