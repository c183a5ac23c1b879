# A shard's long outage lost events

- **Found by** a model reading the guides of 065f5527.
- **How it showed.** The guide said that events were lost, with a `gap`, if a shard was down for three minutes. In an outage of 330 s, 2,215 of 4,960 pushes to the sound shard were never told. With the fix, all 5,088 were, in order.
- **Cause.** Compaction did not wait for the webhooks' cursor, which stops while any outbox is out of reach.
- **Fix.** It spares that cursor until the database has 2 GiB, which is a third of the size at which refs are refused.
- **Test.** `TestHistoryIsKeptForAConsumerThatNeedsItWhileThereIsRoom`.
- **Cost.** Disk, and memory for the shard's index, during an outage. A shard that already holds 2 GiB keeps only the usual history.
