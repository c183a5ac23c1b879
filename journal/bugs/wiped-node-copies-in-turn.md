# A wiped node fetched no pack until its groups had caught up

**How it showed.** In the fault runs, a wiped node took the time to copy its groups, and then the time to copy its packs, of the 30 s that are allowed for both.

**Cause.** The rebuild began once the node's members served, though it needs only the other nodes' members.

**Fix.** A wiped node makes one try at once. The rebuild's patience still begins only when the groups are there, and the node is ready only after both.

**Cost.** If the groups are down, that try is wasted.

**Test.** `TestAWipedNodeFetchesItsPacksWhileItsGroupsCatchUp` in `test/operations`.
