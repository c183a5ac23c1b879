# A push through a node that has just been cut off takes up to 9 s to fail, and not 4

**Open.**

**Found by** the simulation's rule `refusal`.

**How it shows.** A push that is in flight when its node is cut off ends as "outcome unknown" after 9.0 s. Some that begin in the next two seconds fail after 5 to 7 s. Every answer is true.

**Cause.** Each step has a timeout of its own. A push that was forwarded waits `ShardCall` for its leader in `Entrust`, and then `Resolve` in `Void`, though the node has given up on that shard by then.
It is [the bug of a swap in doubt](swap-in-doubt-outwaits-its-shard.md), in the path that its fix did not cover. The waits of 5 to 7 s were not traced.

**A way to fix it.** Give each request one deadline, and one set of the shards that have failed it.

**Test.** `TestANodeThatIsCutOffGivesUpOnAWriteWhenItGivesUpOnItsShard` in `test/simulation`.
