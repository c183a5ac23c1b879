# A chain of wasteful deltas left trunk with a folder that no request could read

**How it showed.** A token that could only land changes landed 47, each with the top folder as a delta that copied a
byte at a time. Once the caches had forgotten them, shallow clones failed, and so did every push of a child of trunk.

**Cause.** Each delta was eight times the size of its result, and was stored as it came. A read held all the deltas of a
chain at once.

**Fix.** A read [holds few deltas at a time](large-delta-chain-unreadable.md), and counts a delta's own size in its
memory. A push [encodes a wasteful delta again](padded-entry-memory.md).

**Cost.** None beyond those two fixes'.

**Test.** `TestAChainOfLargeDeltasIsReadInTheMemoryOfAFewVersions` and `TestAWastefulEntryIsNotStoredAsItCame` in
`internal/service/push`.

**Found by** the review of bd82da2.
