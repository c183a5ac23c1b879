# A confined agent put 110 MiB into trunk through its copy of another's commit

**How it showed.** The agent pushed another's small commit to its own branch, with a padded zlib stream for the tree.
The author's push of that commit to trunk sent no objects, and trunk copied the agent's bytes.

**Cause.** An entry of any length was stored for an object of any size, and a push copies whichever stored entry it
finds.

**Fix.** A push [encodes a wasteful entry again](padded-entry-memory.md), so no copy is much longer than its object.
To prefer the author's own line would not do: whoever pushed the commit first would still decide its bytes.

**Cost.** None beyond that fix's.

**Test.** `TestAWastefulEntryIsNotStoredAsItCame` in `internal/service/push`.

**Found by** the review of bd82da2.
