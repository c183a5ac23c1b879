# While the indexer rescanned, a request for what does not exist was told to try again

**How it showed.** In `make faults SEED=1 ONLY=three`, a push of a tag failed during a rolling restart, with "part of the cluster cannot be reached".

**Cause.** It was neither the tag seal, which was the first guess, nor the restart. The tag's commit had been forced off its branch 3 s before,
under a grace period of 2 s. The search did not find it, and to refuse the push takes a proof that no line has it. Earlier faults had opened
gaps in the index, so that proof waited for a rescan, which each new gap begins again. No miss was proved from about 60 s into the run until about 535 s.
A waiter gives up once the cursor has stood still for 4 s, and the cursor moves once for each page of 1,024 records.

**The first fix.** The indexer works on 128 lines at once, and not 16. Each line waits for its reads and for synced writes, which with tiny limits have three entries.

| | 16 lines | 128 lines |
|---|---|---|
| Until a miss is proved after all three nodes restart: 3,700 refs, tiny limits, a busy machine | 18 s, and three failed fetches | 2 s, and none |
| A page of lines whose packs are 100 ms away, in simulated time | 6.4 s | 0.8 s |

With the usual limits and 16 lines, 2,100 of those refs took 1 s, against 15 s with tiny ones.

**The rest.** A page with one very long line still outlasted its waiters, since that line made its writes in turn, each with an fsync.

- The writes of a batch now overlap, whichever lines they come from.
- A waiter stays while the consumer is at work on a batch, and leaves only if the consumer refuses one. So a request may wait for a whole rescan,
  but then gets its answer. Pages that are sized by time would have had the same effect, with more code.
- `status` says from how many shards the index is being rebuilt. It still says healthy, which means that a minority may go: that is so,
  and a rescan of millions of refs should not hold up an operator.

**Test.** `TestTheWaitForAConsumerOutlastsASlowPageOfARescan`, `TestTheWritesOfABatchOverlapAndItsFlushAwaitsThemAll` and
`TestAPageOfLinesInABucketIsIndexedBeforeItsWaitersGiveUp`.

**Later.** A model that read 065f5527 noted that a rescan of 640 GB takes minutes, so that wait was a hang. A request now waits 30 s at most, and is then told to
try again. One whose commit the rescan has reached by then succeeds. The test is `TestARequestDoesNotWaitOutALongRescan`.
Since such requests fail, `status` now says repairing during a rescan. `can-stop` still does not wait for one. The test is `TestAClusterIsRepairingWhileItsIndexIsRebuilt`.
