# A late mend leaves the cluster degraded for good

**Found by** a model testing from outside.

**How it showed.** A deleted branch lost a pack, half of which another branch borrowed. After the grace period, a mend from a backup passed, but `status` went on counting a lost pack, and a trim kept failing. It first showed in random use, with a bucket that was emptied.

**Cause.** The line had been cut. `Refill` keeps the lost pack for the hidden positions. Only a cut removes a pack that is wholly hidden, and none is due.

**Fix.** A line whose last pack is wholly hidden is due to be cut again. That also puts right a cluster that is in this state. It costs nothing.

**Test.** `TestWhatALateMendLeavesOfALostPackIsCutAway`.
