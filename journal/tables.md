# Commits, census and owners on each member's disk

## The problem

Which line holds a commit was kept in the index, a second replicated store that could not tell how old it was. Any two restarts together
opened a *gap*, and every shard then read every pack again: 70 s for 100,000 branches under load. A miss was proof only after a wait for every shard's
indexer, and a check of every gap. The index had its own placement, so two nodes down of six stopped a quarter of the short ids. The census and the
owners were in memory, and built by a scan at each start.

## The choice

Each member derives all three from its own log, into a Pebble in its own folder, with the cursor in the same batch. [The design](../docs/design/tables.md) has the rules.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to remove a key's old rows | Store them, with the key's revision | To read the old value from etcd, as the tables in memory did, needs history. Three minutes of downtime would then mean a rebuild. |
| A log that is gone | Compare revisions, which etcd has in memory | To hash the values would cover forks too, but reads them all. |
| How to know a fork | The last committed entry, judged by the rule that the rejoin uses | The writer's key misses a fork in which only the shard's own tasks have written. |
| A pack that cannot be read | Queue the line, and name it in answers | The indexer stopped its whole shard. |
| Durability | No log, and a flush every 30 s | A log would add a write that waits on a full disk, and save under 30 s of replay. |
| Where | In the member's folder | One Pebble for the node would outlive discarded members, and damage would take every shard's. The price is a rebuild whenever a rejoin takes a fresh copy. |
| Trunk | In the table, like any line | To leave it out needs the catalog's list of former trunks, and a search of their pins for every miss. |

A commit is also filed under its tree, since a treeless clone asks for that by id alone, and the notes that led to it are now only cached.

## Counts

Calls between nodes for one fetch by id, on 12 nodes and 12 shards, with 300 unlisted branches. Each is the mean of 100, in one run.

| | 0.4 | Now |
|---|---|---|
| The cache has it | 5.2 to 7.8 | 4.3 to 6.0 |
| The cache was lost, first fetch | 5.8, after the rescan | **28.6** |
| No such commit | 94 | 107 |

Of the last 107, 24 ask the tables. Most of the rest are two listings, which look for a tree or a file that was wanted without a filter. They were measured
before callers' rows and names replaced the index.

On three nodes with 60,000 branches, all killed together 35 s after the last push, the members took in no entry and read no pack, and were healthy in 2.1 s.
Release 0.4 reads every record and every line's packs again in that case. With every table deleted, pushes were served after 3.2 s, and the cluster was healthy after 6.3.
The tables took 320 bytes a branch.

`BenchmarkAShardBuildsItsOwnersAndCensus` times what pushes may wait for after an upgrade. With 3 million records in one shard it took 42 s, on a busy machine with
cores to spare for compaction. That took about two thirds as much CPU again, in a smaller run. Larger memtables, later compaction and no read for a new key took a run of 400,000 from 25 to 21 µs a record.

## What it costs

- Three members each read what one leader did. A first build took about 45 µs of CPU for each record and 120 for each line, on each member. A small pack is on the member's own disk.
- A commit that the cache has lost costs one call to each shard, once. No aggregator shares those calls, so a flood of made-up ids costs more with more shards.
- A member that wins an election while it builds answers requests by id with "try again", though another may have its tables.

## Wrong guesses

- One loop kept the cursor and began the reads of packs. With 64 reads hanging it never saw that its tables were damaged. The benchmark found that, by hanging.
- The queue was first keyed by revision. A scan and a replay can share one, and a read that ended late would then have removed the other's place. It is keyed by a count of updates.
- A miss could skip one listing, since every tip is a root. But a listed tip may lie in a lost pack of its base, which no table need have, and would then be called absent. That was tried, and taken back.
- With exact tables, a push still walked its caller's other branches after a shard had failed it: see [the outage](bugs/outage-sends-pushes-through-every-ref.md).
