# Pushes that waited for a dead shard kept others from their live refs

**How it showed.** Two pushes each named a ref on a dead shard, and two on a live one. A third push of just those two was refused as overloaded.

**Cause.** A push of several refs has [a permit of each](bug-decoys-spread-a-hot-ref.md), and reads all their records at once. So it kept
those permits for as long as a call waits for a shard.

**Fix.** If some of its shards are known to be down, a push first reads a ref of each, on such a shard's share of the permits. The refs of a shard that
does not answer fail, as they would have, and only then does the push queue for the others.

**Cost.** One more read, for such a push. In the seconds before a shard is known to be down, pushes still wait as they did.

**Test.** `TestAPushThatWaitsForADeadShardKeepsNoOneFromItsOtherRefs` in `internal/server/gateway`.
