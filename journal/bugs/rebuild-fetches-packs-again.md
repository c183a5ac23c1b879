# A wiped node fetched the same bytes several times

**How it showed.** `five-replicas` broke `recovery` at `empty-disk`, ten minutes into a run. The node took 24 s to copy 34,000 packs, of 1.7 GB, and 28 s for its index.

**Cause.** A replica rebuild copied 256 large packs at a time, a MiB to a read. So every read waited for seconds, and was hedged after 250 ms, at one peer after
another. The index's pages queued behind them all. Meanwhile repair had the node copy the same packs, and neither knew what the other had brought. That is from
the node's stacks and the code: no counter shows the bytes that came twice.

**Fix.** A copy's read is hedged only after 3 s. A node copies one pack once at a time, and gathers none that has come since its scan. It copies 32 large packs at
a time, beside the small ones and not after them.

**Cost.** A copy from a node that stalls, and is not yet judged slow or down, waits 3 s for another.

**Test.** `TestAWipedNodeFetchesEachPackOnceFromPeersThatAreBusy` in `internal/store/packstore/nodes`.
