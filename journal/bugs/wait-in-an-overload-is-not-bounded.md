# The wait in an overload was not bounded

**Found by** `coppice bench`, at twice the target on 24 machines: a p99 of 8 s, 69,000 commands that failed after they had begun, and no recovery in 20 s.

**Cause and fix.** See [lateness](../lateness.md#bounding-the-wait). **Cost:** in an overload, about a tenth of the most that could be served.

**Tests.** `TestAtTwiceThePeakThoseWhoAreServedDoNotWaitAtTheShards`, `TestAnOverloadOfDistantShardsEndsWithItsCause`, `TestWhoAsksTooMuchOfANode`. None shows what a node that offloads does with a first request.

**The fix brought a bug,** which a model testing from outside found. Once shed, a token that sent a batch each second had most of every batch shed, for ever. A command may now wait longer by as long as its credential has gone unshed
(`TestAnOverloadEndsThoughItsCredentialGoesOnInBursts`). The runs on 24 machines came before that. It also saw a bystander's bursts refused twice as often beside a flood, in noisy runs that we did not repeat.

On twelve nodes of one core, one run of 40 s at twice the peak served 89% of it, at a p99 of 792 ms. Three seconds later that was still 696. Before, it was 99%, 1,239 and 1,067.
