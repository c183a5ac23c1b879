# On full cores, nodes said that they were rebuilding for half a minute after they had caught up

**How it showed.** In a run of `twenty-four`, a zone came back from being given up as dead. The redundancy check was over after 32 s, and every node had compared its
part of the index after 34 s. Yet the cluster was healthy only after 64 s. A model found it, by logging each round of anti-entropy.

**Cause.** A node was drained only after one round in which it had moved every misplaced entry, and a round passes over the partitions of any owner that seems down.
On full cores some of 24 nodes seem down at nearly every moment, and for the same reason writers keep giving fresh entries to fallback replicas. So round after round fell short,
long after the entries that mattered had gone. A node that is already drained does not wait for such fresh entries either, outside a redundancy check.

**Fix.** A node remembers the partitions that it failed to move, and strikes each off in whichever later round moves it. It is drained once none is left.
An entry that came during a redundancy check still has to be moved, by a sweep that began after it came.

That recovery was not played again. In the one run of `twenty-four` since, no recovery took over 17 s, but it had no such return of a zone.

**Cost.** None.

**Test.** `TestANodeIsDrainedThoughTheOwnersOfItsMisplacedEntriesAreNeverAllUpAtOnce` in `internal/store/index`.
