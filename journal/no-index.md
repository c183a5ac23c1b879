# Deleting the index

The index was a second replicated store, of 3,868 lines, with 15 kinds of entry and 7 levels of write. It failed apart from the shards, so each request had two sets of
outages, and a node was not ready, healthy or removable until it had caught up. Commits went to the shards' tables, and callers' refs to rows and names.
This entry is about the rest. For each kind the question was whether its loss can give a wrong answer.

| Kind | Its loss | Where it went |
|---|---|---|
| Checksums of linked packs | A pack is read again | The cache |
| Read leases | Fails a slow clone | A note in the slot of its packs |
| Copies of shared lines and of markers | A dead shard stops other shards' refs | A note on another shard |
| Names of shared lines; a file's commit | "Not our ref" for a partial clone's file | The cache, and behind it a label on each shared ref |
| A root tree's commit | The same for a treeless clone | The cache, and behind it the table of commits |
| The refs that the API has browsed | 404 for a file of a private line | The cache, and behind it the repository's names, which keep the last 2,048 |

The plan said that the last three "cost only time". That holds only up to 32,768 refs, which is as many as a search scans. A cache in memory is lost at every restart, so each needed something exact.

## Trunk's copy

| Option | Why not |
|---|---|
| Any member's copy, as planned | `trunk-shard-down.txtar` stops all three members, and restarts the gateway. A member that restarts without a quorum does not answer either (I8). And a borrower needs the epoch in which its base was seen, which would take one more watermark, raised before the others. |
| The cache | In that test four nodes of nine lose their memory. `directory-shard-down.txtar` restarts them all. |
| A note on another shard | Chosen. |

A first version took any other shard. But on real machines several shards have the same three members, so two dead nodes took trunk and its copy. The simulation's matrix of dead shards found that.

It costs one more swap for each write of a shared line and for each new directory, and none in a cluster of one shard. That was a write to a quorum of the index before.
Copies are ordered by compare-and-swap on the record's version, so the stamps, the allowance for a fast clock and the order of 512 recent copies all went.

## Leases

One note for each ref would have a mirror of 100,000 lines write 100,000 notes at each renewal. Notes in any slot would make one dead shard stop every shard's reclaiming. So a reader
writes one note for each slot that it reads, and a worker scans its own shard's. A reader that ends within 30 s writes nothing, as before.

## One wait for a dead shard

A push through a node that had just been cut off took up to 9 s to fail, where one call gives up after 4. The simulation showed four causes.

| Cause | Longest wait | Fix |
|---|---|---|
| Voiding a forwarded push's ticket went on after the store had given up | 9.0 s | It ends as a resent swap does |
| Writing hints to the index | 7.0 s | Gone |
| Each step began a wait of its own. A search paid 250 ms for each line of a dead shard | 7.1 s | `refstore.Deadline` |
| A call noticed the open breaker only when a search of silent members ended | 6.6 s | It looks every 250 ms |

A deadline for the whole request would fail a long push at an election, and a short timeout after the first failure would fail it at a slow shard. So the deadline counts only
time without an answer, and ends only calls to shards that are down. A first version took any reply for an answer, even a leader's "outcome unknown", and so never passed.

## The migration

The old entries lie in the Pebble that lists each node's packs, as lists that a merge operator joined and trimmed. Pebble's default operator joins too, so under the old
name it opens those files, and the reader keeps the latest entry of each member. All four releases have the same keys and entries, though the real programs showed that 0.1 ends a fetched name with `?`, and that 0.1 and 0.2 noted a fleet's pushes as they did its fetches. The leader reads every node by partitions,
and goes on without a minority. Each node deletes its share once the cluster is in format 5, so a kill at any point only repeats the step.

Release 0.4 made 3,015,000 branches for 45,000 users on six nodes, and kept 1.45 million fetched names. The folders were in memory, on 26 cores that others kept at a load of about 150.
In one run, a push succeeded 93 s after the nodes were started. Each node's 200 MB of index were gone 20 s later, and none took over 2.3 GiB. Real disks and a quiet machine were not measured.
