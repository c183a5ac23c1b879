# One cut link kept a node's garbage for good

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** Ten grace periods after a branch was deleted, its pack was still on a node that the shard's owner could not call.

**Cause.** Only the owner lists, repairs and deletes, and it stays the owner whomever it cannot reach.

**Fix.** Calls that list, verify, copy, shed or delete packs, or measure a disk, go [through another node](../detours.md) if need be.

**Cost.** Such a call to a node that is truly down brings up to three small calls to others, which they refuse.

**Test.** `TestUpkeepReachesANodeThatOnlyOthersCanCall`.
