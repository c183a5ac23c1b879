# A node with an old disk said that it was ready while it was still copying its packs

**How it showed.** A node came back without a pack that took 20 s to copy. `/readyz` succeeded after 10 s, so a script
that went by it could roll back the next disk.

**Cause.** Unless the disk was empty, the wait for the rebuild had a budget of 10 s, however well the copying was going.

**Fix.** The budget is gone. Only a rebuild that gets nowhere ends the wait, or else one lost pack would keep every
restarted node from serving.

**Cost.** A restarted node is out of the load balancer for one whole scan of the records. With a shard down it takes two
failed scans to become ready, where it took 10 s at most.

**Test.** `TestANodeWithAnOldDiskIsNotReadyUntilItHasCopiedItsPacks` in `test/delay`.

**Found by** the review of bd82da2.
