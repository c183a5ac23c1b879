# A caller's rows

## Problem

[An exact listing](exact-listings.md) asked every shard for its caller's refs. Only hints in the index could name a ref whose shard was down, and those missed what was written across a partition.
[The design](../docs/design/rows.md) keeps each owner's names and tips in a few slots instead.

## Options

The first plan had a key for each ref in one slot, a stamp in the ref's record, and a second slot for outages, whose rows would override the first's.

| Question | First plan | Built | Why |
|---|---|---|---|
| How many copies? | One, and a second slot that is usually empty | Two homes and a spare | A dead home must not hide the names of the refs that died with it, so those need a second copy anyway. Which they are changes whenever slots move. |
| Which copy wins? | An open row overrides a tip | Neither. Where they differ, read the record | No stamps to compare and no tombstones, and a row that moves between two reads cannot be missed. Each home is settled alone. |
| A key for each ref? | Yes | One record for each owner, and a key for each notice | At the target that is 90,000 keys and not 6 million, each of which etcd keeps in memory. A worker scans only the notices. Only workers write the record, so pushes do not contend. |
| Where is the open window noted? | In the ref's record | In the writer's cache | A branch's pushes go to its shard's leader, so the cache hits. Records and backups are unchanged. |
| Which slots? | Two hashes | A layout in the catalog | Two hashes share a shard for one user in four on twelve nodes. Different shards can also have the same members. |
| After a recovery? | A watermark that voids tips and fences workers | A new layout | Old keys are simply never read. Upgrades, restores and new shards take the same path. |
| Shared credentials? | No rows | Rows until they are large | A writer cannot tell which of a ref's owners are shared, and the declaration can change. |

Two more were not built. To close each notice right after its swap makes five writes of every push. To keep the homes apart in the balancer would have it exchange slots whenever a member moves.

The cost of the second copy is a second write when a ref comes into use. It runs beside the first, and beside the building of the pack.

## Wrong guesses

- **That workers could settle a new layout at once.** A writer that had not heard of it could delete an owner's last ref, and the build would never visit that owner.
- **That a record's version would stop a paused worker.** Empty rows are absent, and absence recurs. So the worker's swap relies on the watermark that it read.
- **That any stranger too large for rows could be left out of a push.** A renewed token is such a stranger, and 5,000 of its refs had been listed. So only one with over 10,000 is left out.
- **That the tables are always cheaper than many records.** An answer of over 256 refs shares no call.
- **That the partition could be closed everywhere.** [Not with two sets of shards](bugs/push-across-a-cut-still-misses-its-branch.md).
- **The first model** had a process for each actor, and passed 20 million states without ending. With each doomed step cut short, the three models take 9 s, with 22 broken variants.

## Counts

`scripts/bench owned`: 400 pushes a second from 200 users, with a shard for each node. Each figure is from one run on a crowded machine, so only the calls mean much.
"Tables alone" is this code with no layout. It uses the tables' tips, which the first simple form read again.

| Calls for a push | 12 nodes: 1 branch | 67 | 500 | 48 nodes: 67 |
|---|---|---|---|---|
| The first simple form | 18 | 34 | 53 | 83 |
| Tables alone | | 16.7 | collapsed to 26 pushes a second | 17.0 |
| Rows | 24.9 | 20.4 | 21.1 | 25.4 |
| Rows, 3 s after every branch was made | 22.3 | 20.6 | 37.0 | |

- The first row and the last had a warm-up of 3 s. The others had 25 s, so that the old branches were idle.
- With one branch each, the repository is small enough to be listed whole, which costs 3.4 calls and their terms.
- **Tables alone take fewer calls at 67 branches,** since an aggregator asks the shards in rounds. But a push waits for those: its median was 24 ms against 8 on 12 nodes, and 477 ms against 30 on 48.
  They also cannot name a dead shard's refs.
- **From 12 nodes to 48 the calls rose by 25%, where the aim was 15%.** Half of that is reads and their terms, 10.9 to 13.4, as fewer share a call or find a member on the gateway. That ends at two calls for each read.
  The rest is the relay of trunk's record, and work that each node does by the clock.
- Of the 20.4, notices and settling are 0.9, the homes about 4, and the refs in use about 5. Each user here pushes twice a second, and one at the target once in 15 s.

An upgrade from 0.4 of 301,501 refs and 4,500 users, on nine nodes, advertised after 5 s. The tables were built after 8 s, and the rows after 12 s.

## What is left

- The [partition of two domains](bugs/push-across-a-cut-still-misses-its-branch.md), and [tokens of one parent](bugs/token-crowds-a-name.md).
- A large owner has no names to show for a dead shard, so its plain pushes then fail. A shared credential's go on, without that shard's refs.
- Until the rows are built after an upgrade, a recovery or a restore, every caller is in that state. `coppice status` says so.
- Past 256 credentials or 1 MiB of rows under one user name, the other credentials share 10,000 places fairly.
