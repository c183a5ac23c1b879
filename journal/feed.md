# A feed of each shard's changes, and an index derived from it

**Problem.** The index of commits was written only by pushes, so a push had to wait for it before its swap, and a miss proved nothing. Behind it stood a search
of every record, which read 32,768 a request (1% of the target), with line filters, shared searches and sampled rebuilds to make that bearable. Webhooks,
checks and mirrors will need each shard's changes too.

## Where the cursor lives, and who reads the log

| Option | Idle cost | Why not |
|---|---|---|
| A worker polls `Changes` or `Watch`, with its cursor in the catalog | Two calls and barriers a second, for each shard and consumer | Every node copies the catalog, and any two edits conflict. A recovery can take back a log and leave the cursor ahead of it. |
| A worker polls, with its cursor in the shard | The same | The worker could save a place that it read in a history which a recovery has since replaced. It also needs an election. |
| An outbox key in each swap | None | A write and a deletion for each push. |
| **The leader reads its own log, with the cursor in the shard** | One local read a second | A consumer takes some of the leader's CPU, and runs on every ref node. |

**Migration.** To hold a move until every consumer had drained would let a broken one stop a node from leaving. So the destination's feed waits at the arrival, until
the source's has passed the freeze. A first design gave each cursor one revision since which it had missed nothing. That cannot be compared with the freeze, whose exact
revision the destination does not know. The cursor has a bit for each slot instead, which stays after the slot has left.

**Rescans** go a page at a time between reads of the log, each at the cursor's own revision. One long scan at a fixed revision would hold back compaction, begin again
with each leader, and never end if it took over 30 minutes.

**An idle cursor** is not saved, since saving is itself a revision, and a shard would never come to rest. But compaction would then pass it, and the next leader would
report a gap. So compaction spares a cursor that is within 1,024 revisions.

## How a reader knows that a partition was lost

| Option | Why not |
|---|---|
| Index everything again whenever a node comes back empty | That is routine among 1,000 nodes, and it misses the replicas that are removed and never come back. |
| Note the loss in the catalog | Someone must notice it. Three empty replicas agree with each other. |
| **A witness in each partition** | 8,192 small entries, once. A lookup reads two keys in the one call. |

One entry is not enough for a witness: written first, its writer may die before the rescan is asked for, and written last, it may follow a second loss. One look is not
enough either. The partition could be lost, and witnessed again by another reader, between the wait and the lookup.

A wrong guess: the first form let fallback replicas count towards the indexer's quorum, as they do for a push. A reader's majority of replicas could then miss an
entry behind the cursor. The indexer now waits for the replicas themselves. So two dead nodes of one partition stop it, and misses get "try again" until they are replaced.

A hint and the indexer's entry are the same member, so the index is no larger. The hint is stamped 20 years back, so that it loses under any clock, and it expires. That
removed the sweep of failed pushes' entries, whose removals could have beaten a true entry under a wrong clock.

## What it costs

- A push makes the same calls, and no longer waits for the index before its swap. Each second in which a shard has changed, its leader sends one batch to the index and saves the cursor.
  It reads a pack only for a new line, or for a push of several commits.
- Three idle nodes made no call for the feed or the index in a minute.
- A mistyped id costs a call to each shard, which concurrent requests share, and opens at most 384 lines. It used to open up to 32,768.
- A tree or a blob that only a pin or an unlisted private line holds, and that no partial clone has noted, is found only in a small repository.
- A commit that over 4,096 lines hold at once loses its oldest entries. The set is marked, so if the others all go the answer is "name its branch", and not "not our ref".

- Nothing tells old disks under all of a partition's replicas from a plain restart. So a node drops its witnesses as it starts, and a restart of the whole cluster
  costs one rescan, during which a miss gets "try again". A single node that restarts fetches every partition again, as it already did on a busy cluster.

The first `Strict` write asked for no fsync, since the code tested for `Quorum` alone. A power cut could then keep a cursor and lose the last 250 ms of entries behind it.
Witnesses missed [a stale survivor](bugs/stale-survivor-keeps-its-witness.md), and gaps took their place.

**One rule went by an unsettled miss.** Under a user name that hundreds share, a push with a zero old id may fast-forward its own branch if no other branch has the
old tip. If the index lacked that other branch, a lease that meant "only if absent" landed. It now asks for proof. That costs each such push a shared call to
every shard, and while one is down the push is refused as unlisted, as under any other name.

## Two pushes that took over 30 s during a resize

One fault run (6 nodes, seed 2, tiny limits, a load of 140 on 32 cores) broke the rule `gentle`. The first guess was a wait for the indexer for each ref. Two runs of
the same code, with every node's stacks sampled each 2 s, did not repeat it. The slowest push of their resizes took 1.2 s, and 13 s when all shared two cores. In that run:

| Samples | Where |
|---|---|
| 2 of over 800 in a push's search of stored lines | Waiting for the indexer. |
| 320 of 369 in the indexer | Writing to the index, three entries at a time. Each write could wait to share its call, as a hint does. It no longer waits. |

In the failed run, the refs landed one by one, and the slow ones built on busy private branches. So they may have been long copies, begun again as a grace period of
2 s passed. That is not shown. Reading did find that a push waited 5 s for each unknown parent while the index had no quorum. It now waits once.

A run on two cores with the faster writes, at a load of 210, still broke `gentle` once: a push failed with "try again", 3 s after a restore had ended, because
the indexer was behind. So did 35 of 510 fetches by id during the resize, against 113 of 1,205 before. A miss waits for every repository's changes, and only for
4 s. Worse, each poll of 500 ms took a new target, so an indexer that stayed a poll behind was never found to have caught up. The target is now fixed at the
first poll, and the wait goes on while the cursor advances. Not tried: a cursor that lets a restore's records fall behind.
