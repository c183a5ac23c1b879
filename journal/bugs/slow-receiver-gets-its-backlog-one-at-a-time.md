# A slow receiver got its backlog one event at a time

**Found by** a model testing from outside. [An earlier fix](burst-of-events-swamps-a-steady-receiver.md) caused it.

**How it showed.** A receiver that takes 3 s for each event hung for 12 s. Most of 300 events still waited 45 s later.

**Cause.** Only an answer within 2 s widened the window for retries, so it stayed at one.

**Fix.** A retry that succeeds after a time-out widens it too, however long it took.

**Cost.** A receiver with one slow worker can be sent retries until one times out, which shrinks the window again.

**Test.** `TestASlowReceiverGetsSeveralRetriesAtOnceAfterAnOutage`.
