# A burst of events swamped a steady receiver for good

**Found by** a model testing from outside. The fix for [hanging deliveries](hanging-delivery-holds-up-other-refs.md) made it last.

**How it showed.** A receiver took three events a second. Two minutes after a push of 200 tags, 35 counted as delivered, and it had 1,000 connections waiting, and more each second.

**Cause.** A request gives up its place after 2 s, so retries came at a fixed rate. Once the receiver's queue was over 10 s long, each timed out and was repeated.

**Fix.** An outbox retries the refs that timed out one at a time, and one more for each prompt answer. In one run, the same push was then delivered in about two minutes, by 415 deliveries.
That alone left 1,000 events to a receiver of 20 a second unfinished after 75 s and 1,454 deliveries. So a request also keeps its place while the last event to be taken, within 10 s, took over 2 s. Those then took 1,048 deliveries.

**Cost.** A ref that timed out waits its turn behind others that keep doing so, for up to 10 s each. While a receiver is that slow, 16 open requests hold up their outbox, as in 065f5527.

**First tries** still came all at once, 16 from each of eight outboxes. An outbox of pushes now begins with two places, gains one for each prompt answer while all are in use, and loses one for each late answer.
An answer is prompt within a second, or if it is about as quick as the quickest so far, so a receiver that is always slow still gets 16.

| 200 tags, to one worker that takes 0.3 s; one run each | Deliveries |
|---|---|
| f764fac7 | 296 after 90 s, of which 74 counted |
| A window that also began again after each burst. Dropped, as each batch of a steady stream would pay three round trips | 200 |
| The window as it is | 217 |

**Cost.** Until an outbox has met a burst, two refs that hang at once hold up its others for 2 s, where that took 16. The queue's events keep all 16 places, since a CI tests candidates side by side.

**Test.** `TestEventsThatGotNoAnswerInTimeAreRetriedOneByOne`, `TestRequestsKeepTheirPlacesWhileAReceiverTakesEventsSlowly`, `TestABurstBeginsWithAFewRequests`, `TestAWindowWidensOnlyWhileTheReceiverKeepsUp`.
