# A landing through a node that has just been cut off took up to 10 s to end, and not 4

**Found by** the simulation's rule `refusal`.

**How it shows.** A landing that is in flight when its node is cut off ends after 6 to 10 s, mostly as "outcome unknown". Every answer is true.

**Cause.** Each step had a timeout of its own. A request now has [one wait for shards that are down](../no-index.md#one-wait-for-a-dead-shard). But a landing waits for queues, and not for shards:
first for each silent node's, then for its own node's, which reads on no request's behalf, and last for a late answer from the others.

**Fix.** While no other node's queue answers, a landing that waits reads its branch on the request's behalf. If that fails too, it withdraws its offers.
A node that has lost only the shard, or only the queues, waits as before, since a verdict may still come.

**Cost.** Such a landing is always told "outcome unknown". The cut-off node's own queue could sometimes say, later, that it had not landed.

**Test.** `TestANodeThatIsCutOffGivesUpOnALandingWhenItGivesUpOnItsShard` in `test/simulation`. The test before it holds other writes to the bound.
