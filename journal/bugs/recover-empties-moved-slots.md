# `recover` from a disk that was older than a migration brought its slots back empty

**How it showed.** The survivor had been put back from a copy, and the migration's source had long purged its own. Every
branch of those slots was then said not to exist, however old, and only the node's log told of it.

**Cause.** The recovered shard [gave each slot to the best copy](../recovery-and-moves.md), even when that was none.

**Fix.** The shard notes the loss in the catalog, and serves nothing until an operator gives the slots up, by the
shard's name and for this recovery alone. Until then the operator may still recover it again from a later disk. The
slots cannot be fetched from elsewhere, since their source purges them once every member of the destination has them.

**Cost.** In this case the shard's other slots wait too. One new API call, and a new field in the catalog.

**Test.** `TestARecoveryFromADiskOlderThanAWholeMigration` in `internal/store/refstore/shards/replica`.
