# A burst of events swamped a steady receiver for good

**Found by** a model testing from outside. The fix for [hanging deliveries](hanging-delivery-holds-up-other-refs.md) made it last.

**How it showed.** A receiver took three events a second. Two minutes after a push of 200 tags, 35 counted as delivered, and it had 1,000 connections waiting, and more each second.

**Cause.** A request gives up its place after 2 s, so retries came at a fixed rate. Once the receiver's queue was over 10 s long, each timed out and was repeated.

**Fix.** An outbox retries the refs that timed out one at a time, and one more for each prompt answer. In one run, the same push was then delivered in about two minutes, by 415 deliveries.

**Cost.** A ref that timed out waits its turn behind others that keep doing so, for up to 10 s each. No other ref is held back.

**Left.** First tries still come all at once, so most of those events are delivered twice, as by 065f5527. To slow them would let refs that hang hold up others.

**Test.** `TestEventsThatGotNoAnswerInTimeAreRetriedOneByOne`.
