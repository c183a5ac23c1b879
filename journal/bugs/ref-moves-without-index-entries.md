# Commits whose index entries were never written were said not to be in the repository

**How it showed.** A gateway lost the index as it sent a swap. The ref moved, and later its commits could be neither tagged nor
restored.

**Cause.** A small push wrote its entries beside the swap, and a replay wrote only the tip's.

**Fix.** The entries are on a quorum before the swap, on every path. The code for an unknown outcome and for replays is gone.

**Cost.** Up to one more round trip for a small push. Since [the feed](../feed.md), the entries go beside the swap again, and the indexer makes up for any that fail.

**Test.** `TestCommitsWhoseIndexEntriesWereNeverWrittenAreStillInTheRepository` in `internal/server/api`, and
`TestAPushThatCanWriteNoHintLandsAndItsCommitCanBeLocated` in `internal/service/push`.

**Found by** the review of bd82da2.
