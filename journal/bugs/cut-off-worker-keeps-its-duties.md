# A node that could only answer kept its maintenance duties

**Who found it.** A model testing 0d894fcc from outside.

**How it showed.** One node of three lost its outgoing calls. Pushes went on, but no event came, no ref expired, and a deleted branch's commit was served for good.

**Cause.** The election of maintenance owners, and the controller's dead mark, took an answer to a ping for work. To answer takes no disk and no call.

**Fix.** A worker's answer says whether its node knows itself to be of no use, and which shards it cannot call. The first of the fittest candidates owns a shard.
So a fault that all share, such as a shard that is down, moves nothing. To fail the ping would have been shorter, but would then have made every candidate an owner.
A troubled worker also refuses lines to compact, and a node with a failed disk refuses others' changes for its merge queue.
A node that does not poll the catalog, or whose disk has failed, is marked dead after `replace-after` unless it says that it is ready.

The quotas' tally is chosen by pings too. It needs only memory and incoming calls, so that is right.

**Cost.** Until format 4 an unfit owner goes on beside its successor, since a node of 065f5527 would not take over. Events may then come twice.
A worker that can call the cluster but not a webhook's receiver [has another post for it](worker-cannot-reach-a-receiver.md).

**Test.** `TestAWorkerThatAnswersButCannotWorkLosesItsDutiesUnlessAllAreAlike`, `TestAWorkerThatCannotCallAShardLosesIt`,
`TestANodeThatOnlyAnswersPingsIsMarkedDeadUntilItWorks` and `TestAChangePassesOverAQueueWhoseDiskHasFailed`.
