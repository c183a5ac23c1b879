# A ref's expiry waited for a scan of every copy of every pack

**How it showed.** In `nine` and `bucket`, a branch with `--ttl 1s` took up to 25 s to expire, of the 30 that are allowed.

**Cause.** Refs were expired by the shard scan, which rests in proportion to all the records and copies that it has seen, and deletes orphans and checks the index in between.

**Fix.** Expiry has a loop of its own, which reads only the refs.

**Cost.** A cluster in which some rule has a `--ttl` makes one more kind of scan, of up to 20,000 refs a second.

**Test.** `TestARefExpiresWhileTheShardScanHangs` in `internal/maintain`.
