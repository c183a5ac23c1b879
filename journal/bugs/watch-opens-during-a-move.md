# A stream of events that opened while slots moved skipped an update, or gave two out of order

**How it showed.** With one shard slow to answer the opening, a ref's change to 1 was followed by that from 2 to 3, with
no error.

**Cause.** Each shard's mark was taken at a moment of its own. If a slot's source was marked before a move and its
destination after, the arrival was behind the cursor, and so were the changes that followed it.

**Fix.** A mark comes with the number of the shard's slots and the sum of their generations, which change if a slot
comes or goes. A watch takes marks until two rounds agree and account for every slot. That was not enough on a node
which had not heard of a shard that slots had since left: the watch later gave that shard's old changes as new. So a
table also records the newest shard that it has traded with, and the node must have heard of that.

**Cost.** One more round trip to open a watch with no cursor. If slots keep moving for 32 rounds, the opening fails as
unavailable. The reply has three new fields, and a shard's table has one.

**Test.** `TestAWatchThatOpensWhileSlotsMoveSkipsNoChange` and `TestAWatchDoesNotOpenOnANodeThatHasNotHeardOfAShard` in
`internal/store/refstore/shards/watch/watch_test.go`.

**Found by** the review of bd82da2.
