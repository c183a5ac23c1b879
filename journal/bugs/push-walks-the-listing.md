# Every push's advertisement went through the whole listing three times

**How it showed.** In `five-replicas`, past 10,000 listed refs, advertisements and their refreshes took 7 to 10% of cores that had 20% to spare.

**Cause.** To learn that the listed refs were too many to show, a push gathered the chunks of all of them, then of the branches, then of the tags. A refresh
searched its changes once for each chunk, and looked for trunk from the start. Tiny limits make a chunk of three refs, so this cost what it would
in a repository 85 times as large.

**Fix.** Chunks are found by binary search, and counted only as far as the limit.

**Cost.** None.

**Test.** `TestFindingThatThereIsNoSmallPartGathersNoRefs` in `internal/service/advertise`.
