# A push under a hot view was acknowledged before its ref was in the view

**How it showed.** After 120 pushes within 750 ms under one user name, a fetch through another node lacked the last of them, and
listed 24 refs where the guide says 128. Had the writer crashed, the ref would never have joined the view.

**Cause.** Every write to a hot view waited for the next batch with no client waiting for it, and a fetch's listing made do with the
node's copy.

**Fix.** An unlisted ref is always written before the client is answered, and a fetch's listing always reads the whole view. A push's
advertisement still uses the copy, since a ref that it is not shown cannot be overwritten.

**Cost.** A fleet that shares one name writes to the same three nodes for each push of an unlisted ref, though many share a call. Each of
its listings of all branches reads the view, and up to 128 tips.

**Test.** `TestAFetchListsWhatWasPushedWhileTheViewWasHot` and `TestASharedUserNameCostsAPushOfAnUnlistedRefOneUnhurriedWrite` in
`internal/service/advertise`.
