# After machines were added, a quiet trunk had no standby copy

**Found by** a model testing from outside.

**How it showed.** Three nodes grew to nine, and `status` said balanced. When trunk's shard then went down, so did the branches of every other shard.

**Cause.** A copy's place depends on the owners of slots and the members of shards. Only a push or a round of retirement wrote it again, and that rests for 15 minutes.

**Fix.** The cluster's owner renews the copies after any such change, and after a recovery. It finds shared refs by their label, and scans only markers and copies. The cluster is not balanced until that is done.

**Cost.** One such pass for each move, and for each new owner. A former line that was shared while the cluster had one shard still waits for retirement.

**Test.** `TestCopiesAreInPlaceSecondsAfterSlotsHaveMoved` in `internal/maintain`.
