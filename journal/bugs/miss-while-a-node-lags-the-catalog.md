# A miss passed for proof while a node lagged behind the catalog

**Problem.** A partition's replicas change from A, B, C to B, C, D, and A has not heard. The indexer writes to C and D. A request at A asks A and B,
which both take themselves for replicas, and is told that a commit does not exist. The same can happen with the writer at A.

**Options.** A read of the catalog after each write and each miss would settle it, but no miss could then be proved while the catalog is down.
A node used to say only that it was no longer a replica, which B, being in both sets, never says.

**Fix.** A call carries a digest of the partition's replicas, and counts only where that agrees. D's sync counts only at nodes that know of D, so a write under
the old replicas either reaches D or fails. `TestANodeThatMissesAJoinNeverMakesAMissPassForProof` fails without it.
