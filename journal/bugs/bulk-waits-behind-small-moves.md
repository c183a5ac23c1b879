# Large packs stayed on the nodes behind a backlog of small moves to the bucket

**How it showed.** After 22 minutes of `bucket`, a wiped node had 64,000 packs to copy, and was not ready in 30 s. Half of that time went on large packs, which belonged in the bucket.

**Cause.** Each move waits for a renewal of the marker, and [those are paced](uploads-crowd-the-catalog.md). On full cores, lines fell idle faster than they moved, and all waited in one queue.
Each scan also asked again for every line of that backlog, and each request cost a read of the line's record.

**Fix.** Lines with a MiB or more on the nodes have a queue of their own. A first form left out the shared lines, which are compressed on their way, and those held most of the bytes. A scan's request names the queue, which ignores a line that it has already.

**Cost.** Up to two more uploads at a time on each worker. A request for compaction has a new field. Small lines still move no faster, and stay on the nodes meanwhile.
That breaks no promise, since they are as safe there, and [the guide](../../docs/operators/setup.md#a-bucket-for-bulk-history) gives the rate.

**Test.** `TestABacklogOfSmallMovesHoldsUpNoLargeOne` in `internal/maintain`.
