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
The next rule spared only the best-known kind, so a default webhook still lost its candidates. Now 400 drops nothing that was asked for. Each kind has outboxes of its own,
or the one that a receiver does not know would make it look down for all. The price is that those events pile up, and `status` says so, until `webhook set --event`.

A queue's events were first ordered by branch. At 400 landings a minute that is 21 a second in series, so a receiver that took 50 ms fell behind. They are now ordered by change.

## Push options

| Where to keep them for the feed | Why, or why not |
|---|---|
| A note beside the swap | One more write, and something must delete it. |
| The ref log | It may be off, and a record would carry sixteen sets. |
| **The ref's record, until its next update** | A push with none writes the same bytes as before. A deletion's are in its pin. |

One swap is one event. So the plain queue ends a batch where the options change. A checked batch must land as it was tested, so its push has only the options that all share.
A candidate has none, or `ci.variable` would let a pusher steer a required check.

## Buildbot

Buildbot 3.7 was tried by hand, with the guide's lines and a default webhook whose secret was wrong at first. Stock Git queued three changes, and their nine events waited.
Once the secret was right, Buildbot built the candidates and reported. Two changes landed, and the one with a syntax error was dropped with a link to its build.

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

One run of three kept up, and pushes seemed slower beside a dead receiver. **That was the cluster's age,** since the columns ran in turn. The figure now removes the dead
webhook and measures again. These are `SECONDS_EACH=7 scripts/bench webhooks --users 2000 --warmup 2s` at `0f158e35`, on 32 quiet cores. No push was missed.

| No webhook | A dead one | None again | A live one | Delivered; waiting at the end |
|---|---|---|---|---|
| 3.77; 96 | 3.88; 107 | 4.05; 78 | 4.59; 95 | 26,982; 13 |
| 3.48; 24 | 3.68; 29 | 3.78; 47 | 4.20; 48 | 26,993; 0 |
| 3.54; 25 | 3.80; 33 | 3.79; 60 | 4.26; 54 | 27,074; 0 |

That drift hides a cost of 3%, so the nodes were profiled. Webhooks, checked queues and the console's routing took under 0.1% of their CPU with no webhook. The shards' feed, which the index
shares, took 0.9 to 1.3%. A dead webhook added 0.4 to 0.7%. A live one added about 8% in the profile, and 11 to 13% in the table, mostly to read the commits. Outages of hours were not measured.

Two savings gained nothing in three runs beside those (4f39e489): asking a shard for fewer chunks at once, and finding a commit by its ref before its id.
