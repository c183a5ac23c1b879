# Pushes waited behind a stranger's long listings

**Found by** a model testing from outside.

**How it showed.** Beside 150 agents whose user name owned 40,000 refs, another token's push took 5 s, and not 0.04.

**Cause.** All queries of the owner tables shared one batcher, first come, first served, and each long one took a whole call.

**Fix.** A long query gives up the node's permit, and waits in a queue where credentials take turns, at its gateway and at its aggregator. That push now takes 0.07 s.

**Cost.** One credential has two long queries in flight at a node, and not four. Those that wait too long get 429.

**Test.** `TestNoQueryForLabelsWaitsBehindAStrangersLongOnes`.
