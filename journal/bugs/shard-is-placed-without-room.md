# A shard that was placed on nearly full nodes stayed down

**Found by** the promise check. It was not shown again on real disks, so the cause is from reading.

**How it showed.** Nodes joined with 110 MiB free, and a shard with no slots stayed down.

**Cause.** A new member takes about 36 MiB at once, and steps out below 48. The controller asked only whether a node answered, and placed up to three on each.

**Fix.** Each node says how many members it has room for, and no shard after the first ones is placed beyond that.

**Cost.** Such a cluster is not called balanced until there is room. A shard that is already so placed still needs space.

**Test.** `TestNoShardIsPlacedOnANodeThatLacksRoomForIt` in `internal/cluster/catalog`.
