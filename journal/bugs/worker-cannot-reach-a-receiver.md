# A worker that could not reach a receiver kept its events

**Found by** reading the fix for cut-off workers.

**How it showed.** Only in a test. The events of that worker's outboxes waited for good, though other workers could reach the receiver.

**Cause.** An outbox goes with its shard, whose owner is elected without regard to receivers.

**Fix.** After a request that gets no answer, a sender has a random other worker post, and goes back to itself if that gets none. To give up the shard would let one
receiver move all maintenance, and two receivers might leave no worker fit.

**Cost.** A new call between workers, from format 4. It carries the webhook's URL and secret.

**Test.** `TestAWorkerThatCannotReachTheReceiverHasAnotherPost`.
