# Under overload a push was not shown its user's own branch

**How it showed.** It happened once in [5.4 million pushes](../whole-target.md). Six nodes on four cores, offered twice
what they could take, showed it in two runs of three: 1 and 8 lost forced pushes or deletions, in under a minute each.

**Cause.** A read that had waited 750 ms gave up at the first moment at which most of its shard's members seemed down. A
starved node seems so after 150 ms of silence. Other listings then skipped that shard too.

**Fix.** The shard must be down at ten probes in a row. Three more such runs showed none.

**Cost.** When a shard does go down, each gateway's first advertisements wait 1.25 s for it, and not 750 ms.

**Test.** `TestASlowShardThatSeemsDownNowAndThenIsWaitedFor` in `internal/service/advertise`.
