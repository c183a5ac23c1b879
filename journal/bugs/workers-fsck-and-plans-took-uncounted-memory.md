# Workers, `fsck` and large plans took memory that no one counted

- **Found by** reading [what the allowance left out](../one-allowance.md). No node was seen to end of it.
- **Cause.** Work with no budget was charged nothing. A check verifies about a hundred stretches at once, each with an object of up to 128 MiB and its base.
  A worker compresses up to 34 packs at once, each with a cache of 64 MiB.
- **Fix.** Every rewrite and rebuild has a budget, so whatever it reads is charged as for a request. A check has at most 448 MiB of large objects in hand, and waits for that memory.
  A large plan is charged 48 bytes for each item, up to 192 MiB.
- **Cost.** While a node's allowance is full, compression and snapshots wait, and a large clone may be told to try again. A check verifies very large deltas one at a time.
- **Later.** A scan's inventory is counted too, once it is listed, and so is what one compression needs beyond 448 MiB. Neither waits, since deletion and repair must go on: requests have less meanwhile. All these figures are estimates.
- **Test.** `TestAScanCountsItsInventoryAndWaitsForNoMemory`, `TestHistoryIsCompressedOnlyOnceTheNodeHasMemoryForThat`, `TestACheckCountsItsLargeObjectsAndHoldsFewAtOnce` and `TestALargePlanCountsAsMemoryUntilItIsMade`.
