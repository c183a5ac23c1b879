# An offloaded fetch drops names in silence

**Found by** a model testing from outside. No release has it.

**How it showed.** Through a node that was offloading, a fetch of four narrow globs was not told that some of its names were not kept. The next `git fetch --prune` dropped 504 live branches.

**Cause.** A listing leaves its notice in its node's memory, for the fetch that follows. The long listing stayed at the client's node, and the short fetch went to another.

**Fix.** A node offloads nothing for a caller that it has a notice for, and a taker that is left with one declines its answer. The client's node then lists again, and so has the notice too.

**Cost.** A taker keeps that notice until the caller fetches from it directly, or it is evicted. Until then it works for that caller in vain.

**Test.** `TestAFullGatewayStillTellsAFetchWhatItsListingCouldNotKeep`.
