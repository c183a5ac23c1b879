# Pushes that waited for a dead shard kept others from their live refs

**How it showed.** Two pushes each named a ref on a dead shard, and two on a live one. A third push of just those two was refused as overloaded.

**Cause.** A push of several refs has [a permit of each](decoys-spread-a-hot-ref.md), and reads all their records at once. So it kept
those permits for as long as a call waits for a shard.

**Fix.** If some of its shards are known to be down, a push first reads their refs, on such a shard's share of the permits. Those that cannot be read
fail, as they would have, and only then does the push queue for the others. At first one ref stood for its shard, so its error failed sound refs of a shard that was back.

**Cost.** One more read, for such a push. In the seconds before a shard is known to be down, pushes still wait as they did.

**Test.** `TestAPushThatWaitsForADeadShardKeepsNoOneFromItsOtherRefs` and `TestARefThatCannotBeReadFailsNoOtherOfAShardThatIsBack` in `internal/server/gateway`.
