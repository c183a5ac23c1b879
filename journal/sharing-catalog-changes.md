# Changes of the catalog that every node wants at once

**The problem.** Any two edits of the catalog conflict, and every node stores every change. Founding 60 nodes took 128 tries for each join. Each upload to the bucket
made a change, and then rested in proportion to the number of nodes, so 3 nodes moved 23 lines a second and 60 moved 1.2.

| Option | Result |
|---|---|
| Conflicts by row | A join takes the next id, a renewal the next serial number, and an attestation edits one set. All are in one row, and each would still be a change that every node stores. |
| The marker's serial number rises only with the epoch | That brings back [the bug](bugs/older-folders-delete-bucket-pack.md) for which each upload renews it. |
| A serial number for each shard | It must move with slots and outlast recoveries, and a check of the marker would list 40 objects for each shard. |
| A check's progress in the owners' memory | The proof [dies with the process](healthy.md). |
| **The leader makes all such edits that are waiting in one change** | Chosen. One mechanism serves all three, and nothing stored changes. |

So they are still in the catalog, but cost it ten changes a second at most, however many nodes ask. Joins are spaced by 10 ms for each node, up to a second, since each
change has every node work out its placements again. An upload still cannot end while the catalog group is down.

`scripts/bench founding`, one run each on a busy machine:

| Nodes | Commits tried, before | Now | Polls answered, before | Now |
|---|---|---|---|---|
| 12 | 40 | 14 | 289 | 231 |
| 36 | 250 | 12 | 2,069 | 668 |

`scripts/bench moves`, in branches a second. The machine had eight times more work than cores, so this shows a gain, and not how that grows with nodes:

| Nodes | Before | Now |
|---|---|---|
| 3 | 5 | 20 |
| 9 | 4 | 25 |

## Ten changes a second were still too many

Every node polls each change, and with two moves waiting on each worker, each move cost the leader two calls at any size. That would be 4,000 a second among 216 nodes.
Renewals are now spaced as joins are, and a worker keeps up to 32 moves waiting, begun at 20 a second. One run each, on a crowded machine:

| Nodes | Moves a second, before | Now | Calls at the leader for a move, before | Now |
|---|---|---|---|---|
| 3 | 30 | 60 | 2.8 | 1.4 |
| 18 | 148 | 359 | 2.5 | 0.6 |
