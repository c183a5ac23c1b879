# A webhook forgot what it had dropped

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** After a short outage, `webhook list` had no trace of an event that the receiver had refused. An earlier fix caused it.

**Cause.** The sender gave up its counts to a swap that then failed. A later swap removed the event uncounted.

**Fix.** The swap that removes an event counts it. To put the counts back after a failure would count twice when only the reply was lost.

**Cost.** An event that two senders deliver is counted once.

**Test.** `TestEachEventIsCountedOnceThoughASaveFails`.
