# Rejected change lands

**Found by** a model testing 065f5527 from outside.

**How it showed.** About 1 in 50 changes whose approval was taken back within 30 ms landed after the failure had been acknowledged.

**Cause.** Statuses lie in their commit's slot, so the swap that lands could expect none of them. A round read approvals first and landed last.

**Fix.** A report that may take back a pass writes the head of each open queue that requires the check, before it answers. A landing expects the head from before it read its verdicts, and so fails. See [the decision](../queue-head.md).

**Test.** `TestAChangeWhosePassIsTakenBackJustBeforeItsSwapDoesNotLand`, `TestAReportThatMissesAQueueIsUnknownAndItsRepeatStopsTheLanding`.

**Cost.** Such a report takes two reads and a write for each open queue, and ends that queue's round. Under a rule with `*` it lists the queues' records, which needs every shard. If a head cannot be reached, the answer is 504.
