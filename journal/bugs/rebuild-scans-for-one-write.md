# A restarted node scanned every record again for the sake of one slow write

**How it showed.** After `resize-crash` in `five-replicas`, a node had its packs in 9 s, and was rebuilding for 11 s more. It was waiting for write leases.

**Cause.** A replica rebuild is not done while a write that began before it holds a lease. Each try listed the node's packs and scanned all shards, which on full cores took 7 s.

**Fix.** Once only such writes are left, up to 64 of them, a try reads just their leases, and then the records of their refs. A scan
of all shards reads four at a time.

**Cost.** Such a scan, which retirement and a drain make too, loads four shards at once for a quarter of the time.

**Test.** `TestAReplicaRebuildIsNotDoneUntilASlowWriteThatBeganBeforeTheWipeIs` and `TestAScanOfAllShardsDoesNotWaitForEachInTurn` in `internal/maintain`.
