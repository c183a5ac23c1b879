# After a recovery, a fetch could be shown tags that lacked an acknowledged one

**How it showed.** A node copied the tags under a seal. A push broke the seal and made a tag on another shard, and a recovery
then undid the breaking. For up to 10 s the node left the tag out.

**Cause.** The node saw the seal under which it had made its copy, and took that copy to be current.

**Fix.** A copy of the tags is void after a recovery, as a copy of a record is.

**Cost.** None.

**Test.** `TestNoTagIsHiddenByASealWhoseBreakingARecoveryHasUndone` in `internal/service/advertise`.
