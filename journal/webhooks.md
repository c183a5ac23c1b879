# Webhooks

**The problem.** Events must reach a receiver at least once and in order for each ref, through the loss of a node and an outage of hours, at 3,000 a
second, and cost a push nothing. A shard keeps three minutes of history. The options below were weighed by reasoning, and only the chosen ones were built.

## Where events wait

| Option | Why, or why not |
|---|---|
| A cursor in the feed for each webhook | An outage of over three minutes loses events. |
| The ref log | It is durable already, but it is sorted by ref, may be off, and has no events of the queue. |
| Deliver from the feed, and spill on failure | It saves two swaps a second, for two paths. A dead receiver would delay the others once. |
| An outbox in each slot | Order would follow a slot's move for free. But each second's events touch nearly every slot: 2,000 more swaps a second. |
| **Eight outboxes a webhook, in the ref store** | Each shard appends one chunk a second to each. The feed offers a ref's changes in order even across a move, so appends need only keep the order in which they return. |

Every shard appends to every outbox, and a compare-and-swap of one counter would saturate at a few dozen shards. So a writer that loses that race writes its
chunk under the old number: the winner has advanced the counter for both.

An event is about 130 bytes. Its commits are read when it is sent, so after a long outage those of a forced branch may be gone, and the payload says so.

## A receiver that fails

A plain queue stops at one event that the receiver always fails on. To give up after some tries loses events to a receiver that is only flaky. So nothing is
given up unless the receiver refuses it, and a failed event holds back only its own ref. Buildbot answers 400 to a wrong signature, and also to a kind of event that it does not know.
At first 400 dropped all but a push. A webhook for `merge_group` alone then lost its candidates to a mistyped secret, and their changes could only time out.
So 400 never drops the best-known kind of event that a webhook listens for.

**A wrong guess.** A full outbox first dropped whole pages. With little room that dropped everything, the latest event included.

**Found by the check of the promises.** A pass of several pages could skip a chunk that a slow shard had put behind it, and so send a ref's events out of order (47f438bb).
A fast-forward could be called forced (0be4e43a).

## Measured

`SECONDS_EACH=10 scripts/bench webhooks --users 3000` at `abdc2abd`, on a host that took CPU from all three runs, and least from the first. Each cell is CPU per push and the push's p99, in ms.

| No webhook | A dead one | A dead and a live one | The live one's events: delivered; waiting |
|---|---|---|---|
| 3.84; 55 | 4.22; 114 | 5.02; 158 | 45,282; 0 |
| 4.58; 1,439 | 5.69; 3,617 missed | 5.89; 11,802 missed | 24,648; 8,556 |
| 3.78; 46 | 4.47; 1,863 | 4.78; 8,197 missed | 30,917; 5,982 |

One run of three kept up with 3,000 a second. **Pushes were slower beside a dead receiver in each,** and the cause is not known. The columns ran in turn on one cluster, so its age may be part of it.
