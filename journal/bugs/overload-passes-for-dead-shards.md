# Overload passed for dead shards

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Six nodes shared a core. While one token pushed at five times their capacity, another's pushes ended as "outcome unknown", "cannot be reached" or "fetch first".
- **Cause.** A node let 128 requests work, however little CPU it had. They queued inside the cluster, where nothing is fair and the timeouts mean "dead".
- **Fix.** [The permits follow how long they are held](../narrowing-permits.md).
- **Cost.** On overloaded cores, requests are refused as such sooner. Nothing changes while permits are held for under half a second.
- **Tests.** `TestAdmittedWorkEndsInTimeOnOverloadedCores` and `TestQueuesDoNotNarrowForWorkThatWaitsForSomethingElse`.
- **What remains.** A push can still fail so, as one did in the last two runs, against 149 before.
