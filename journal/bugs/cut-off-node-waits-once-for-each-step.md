# A landing through a node that has just been cut off takes up to 10 s to end, and not 4

**Open** for landings. It is fixed for other writes.

**Found by** the simulation's rule `refusal`.

**How it shows.** A landing that is in flight when its node is cut off ends after 6 to 10 s, mostly as "outcome unknown". Every answer is true.

**Cause.** Each step had a timeout of its own. A request now has [one wait for shards that are down](../no-index.md#one-wait-for-a-dead-shard). But a landing waits for queues, and not for shards:
first for each silent node's, then for its own node's, which reads on no request's behalf, and last for a late answer from the others.

**A way to fix it.** Have a landing that has waited `ShardCall` ask whether its branch's shard can be reached, and stop if not.

**Test.** `TestANodeThatIsCutOffGivesUpOnALandingWhenItGivesUpOnItsShard` in `test/simulation`. The test before it holds other writes to the bound.
