# A shard at its quota refused deletions for good

**Who found it.** A model that read 065f5527.

**How it showed.** It was only reasoned, since it takes a database of 8 GiB.

**Cause.** A shard that is three quarters full refused new refs, but still took LFS records and statuses. At the quota, etcd's alarm refuses every
write, and a deletion writes a pin. The alarm was lifted only once less than three quarters was in use.

**Fix.** A full shard refuses new LFS records and statuses too. Under the alarm a member rewrites its file whenever that frees 128 MiB, and lifts the
alarm if there is any room to speak of.

**Cost.** On a full shard, new files and first statuses are refused. A shard whose live records already take over 98% of the quota is still stuck.

**Later.** Each force-push adds a pin, so changes to existing refs could still get there. From fifteen sixteenths of the quota, a shard takes only swaps that delete
a key. Other pushes to it thus stop 512 MiB sooner. No test fills a real 8 GiB.

**Test.** `TestAShardNearItsQuotaKeepsTheRestForDeletions`, `TestAFullShardTakesNoNewFilesOrStatuses` and `TestAShardThatIsOverItsQuotaComesToTakeDeletions`.
