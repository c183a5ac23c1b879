# A resumed cluster purged a repository that had been brought back

**Found by** a model testing from outside.

**How it showed.** Only the missing node knew of a `repo undelete`. The resumed side deleted every pack, so none of the kept history's branches could be fetched.

**Cause.** Pins, orphans and shared lines asked whether a shard might have forked, and the purge did not. No one asked that of the catalog group.

**Fix.** A purge neither begins nor goes on while any group may have forked, the catalog included.

**Cost.** A deleted repository keeps its space until the missing node answers or is removed.

**Test.** `TestNoRepositoryIsPurgedWhileAGroupMayHaveForked` in `internal/maintain`.
