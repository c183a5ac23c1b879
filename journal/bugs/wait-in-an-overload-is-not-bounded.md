# The wait in an overload was not bounded

**Found by** `coppice bench`, at twice the target on 24 machines: a p99 of 8 s, 69,000 commands that failed after they had begun, and no recovery in 20 s.

**Cause and fix.** See [lateness](../lateness.md#bounding-the-wait). **Cost:** in an overload, about a tenth of the most that could be served.

**Tests.** `TestAtTwiceThePeakThoseWhoAreServedDoNotWaitAtTheShards`, `TestAnOverloadOfDistantShardsEndsWithItsCause`, `TestWhoAsksTooMuchOfANode`. None shows what a node that offloads does with a first request.
