# Fixed: changes that wait for checks counted as none, and as landed

**Found by** a model testing 48e27d9f from outside.

**How it showed.** With thousands of changes waiting for CI, the console and the dashboard said that the merge queue was empty.

**Cause.** Only the queue in memory was counted. The same metrics took a change for landed as soon as it was queued, and the console asked no node that was only a worker.

**Fix.** Each round of a checked queue adds its length to `coppice_land_queue_changes`. A queued change has the outcome `queued`, and counts as a landing when it lands.

**Test.** `checked-queue-is-counted.txtar`.
