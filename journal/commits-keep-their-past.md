# Commits keep their past

## The problem

A change knew only its own pusher, and the name of its own tip. So an author approved her commit beneath a colleague's change, and a replaced version landed beneath its stack.

## Who has pushed a commit

Nothing was timed.

| Way | Result |
|---|---|
| Everyone whose change has it | A reviewer who builds on a commit could no longer approve it. |
| The pusher of the nearest change at or above it, found by that change's tip | The first plan. It misses a stack on the middle of a change, whose tip the upper one does not have. |
| Read the whole queue at each admission | It misses a change that was withdrawn, and takes a second with 8,000 in review. |
| Read notes at each judgement | At 400 landings a minute they expire in two hours, while a review takes days. |
| **A note for each commit beneath a tip, copied into the change at admission** | Chosen. A change of one commit writes none. |

Rounds have every waiting change at hand, so they add whoever queues a lower commit later, with no read.

Statuses count on every branch, and a change can come and go between two rounds. So each commit also has a note for the whole repository, which is read with its approvals.
It is an outcome, since 0.5 would take any record of the statuses' kind for a status. It expires after a week, so a change still copies it.

### While a shard is down

That note made each admission need the shards of all its commits. Nothing here was timed.

| Way | Result |
|---|---|
| Keep what is unwritten in the queue, for its rounds to write | The first plan. If the commit's shard returns and the queue's goes down, the author's approval counts. |
| Have an approval read the pasts of every other queue | Approvals would then need every shard, and a pattern may have thousands of queues. |
| Keep the notes in one slot | That shard's outage stops every queue. |
| Mark the debt in the catalog | The mark needs a fence to be cleared, and a node of 0.5 drops it. |
| **A hint on two other shards, which rounds list from all that answer** | Chosen. A reader misses it only if both are silent, the commit's shard is back, and no round has delivered it yet. |

## Names

A commit takes the `-o change` that it last had as a tip. A change may grow under its name, so a version is no rival of one that it is built on, unless that was a change's tip.
Without that rule, to add a commit dropped every other stack on the first ones.

The commits beneath such a tip are *parts* of the change that first brought them. The first idea was to give them its name. But then two stacks on different parts pass for versions of each other, and a stack that lands
says that the name has. So a part is only ever replaced, and replaces nothing. One that is pushed as a tip is a part no longer. If the stack came first, the shared commit is the stack's.

## Earlier releases

The notes are outcomes under a new letter, which 0.5 expires and backs up like any other. It drops the record's new fields when it saves a change. Their absence is the mark by which a round knows to fill them in,
and no approval counts until it has. So there is no migration, and no new format.

## What is left

The notes go with the outcomes, after a week or 50,000 changes. A commit that comes back later is its new pusher's, as is one that its author never queued.
While a node of 0.5 runs the queue, it judges as 0.5 did.
