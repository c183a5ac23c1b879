# `status` said that a task kept failing, long after the fault

- **Found by** the fault checker's `cramped`.
- **How it showed.** Minutes after a node was last cut off, `status` said that `expire_notes` and `send_webhooks` kept failing there.
- **Cause.** Only a success on the same node ends a run of failures. A node that is cut off may fail once and then lose the task to another, so separate faults added up to one long run.
- **Fix.** The failures of a maintenance owner, a shard's leader and the controller are forgotten when that duty ends.
- **Cost.** A task that always fails is named only once some node has had it for a minute.
- **Test.** `TestTheFailuresOfADutyEndWithIt`.
