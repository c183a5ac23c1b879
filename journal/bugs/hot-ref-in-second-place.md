# A hot ref or a dead shard took all permits through pushes that named another ref first

**How it showed.** A test that counts the requests ahead of a bystander found 1,088 where four are promised, when 1,500 clients
each pushed a ref of their own and a shared one. With the second ref on a dead shard, a push to a live shard waited 4 s.

**Cause.** A push passed the queues of its first ref and of that ref's shard, whatever else it needed.

**Fix.** A push of several refs passes the queue of the one that most such pushes name. If its refs are on several shards, it then
passes a queue for such pushes. A ref that a push names twice counts once.
A first attempt sent those through the queue of listings, and so had plain fetches refused.

**Cost.** Pushes that span shards can take only a quarter of a node's permits. [Until a dead shard is known to be so](dead-shard-holds-live-refs.md), those that span live shards
wait behind those that need it.

**Test.** `TestAHotRefTakesOnlyAFewPermitsHoweverItIsPushedTo` and
`TestPushesThatNeedADeadShardForTheirSecondRefLeaveTheFirstRefsShardFree` in `internal/server/gateway`.
