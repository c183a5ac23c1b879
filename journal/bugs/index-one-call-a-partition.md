# A wiped node fetched the index one partition to a call

**How it showed.** Beside a node with a round trip of 0.4 to 0.8 s a wiped node was ready after 20 s, and beside one of 0.9 to 1.8 s after 28 s. Both indexes were small.

**Cause.** After each call for 16 digests, anti-entropy fetched the partitions that differed one after another. That is 4,096 calls, and 68 round trips in turn.

**Fix.** A page goes on from one partition to the next until it is full. A small index takes 256 such calls, and 8 round trips in turn.

**Cost.** The request and the page each have a new field. A node that knows neither answers with one partition, as before.

**Test.** `TestAWipedNodeFetchesManyPartitionsInACall` in `internal/store/index`.
