# With two nodes of six down, every short id failed

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Every group had a leader and pushes went on, but each short id got 503 after 4 s.
- **Cause.** The index has its own placement, so a quarter of its partitions had lost two replicas of three. One write to such a partition
  stopped its shard's indexer, and every reader awaits every indexer.
- **Fix.** The indexer leaves those writes in the feed's backlog, with a queue for each partition. The saved cursor still waits for them. A waiter is told which
  partitions are owed, and a miss is proof in the others. An older node neither asks for that nor offers it, and waits as before.
- **Other options.** To let a fallback replica count would make a miss no proof. To place the index with the shards would move every entry.
- **Cost.** The backlog holds about 60,000 entries for each shard. Then the indexer stops as it did.
- **What remained.** An id in a partition that had no majority still got "try again".
- **How it ended.** The commits moved to [the shards' own tables](../tables.md), so a short id needs only a leader for each shard.
- **Test.** `TestShortIDsAreFoundWithTwoNodesDownWhileEveryGroupHasALeader`.
