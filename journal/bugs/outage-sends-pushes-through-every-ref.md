# While a shard was down, pushes to other shards searched every unlisted ref

- **Found by** the fault run `outages`, at a5dba143 and c0f4defb.
- **How it showed.** Pushes to sound shards waited until the outage ended, and nodes then said "overloaded" for 45 s. Of 1,700 pushes that began early in one outage
  and took over 20 s, all but a few of those answered ended within 15 s after it.
- **Cause.** A push that could not read its base's history went on to search other refs for the base. Since 876cfa37 that took in up to 4,096 unlisted ones. Each that
  borrowed from the dead shard waited 250 ms for it. Stacks from three nodes showed 668 goroutines in that search, and 35 pushes waiting for a ref's lock.
  We infer that the overload was those searches, and the pushes behind them, all going on when the shard returned.
- **Wrong guesses.** The indexer's backlog, memory and pack commits. None was among the common stacks of the outage.
- **Fix.** Once a shard has failed a push, it searches only the listed refs, as in 065f5527.
- **Cost.** In an outage, a shallow push that rests on a ref which was unlisted just after it was shown may be told to try again.
- **What was left.** A push's nearby lines, and a fetch's search by id, still waited for the dead shard once for each line, and `outages` had waits of a minute.
- **How it ended.** Every shard that answers now names its lines [from its own table](../tables.md), so neither walks any others. A push that was shown 64 branches went from 65 reads of packs
  to under 16. In `outages`, no node was then overloaded, and pushes to sound shards had a p99 of 1.4 s.
- **Tests.** `TestAPushThatAShardHasFailedSearchesNoUnlistedRefs`, `TestAPushWhoseParentsShardIsDownWalksNoOtherLines` and `TestAFetchOfACommitWhoseShardIsDownWalksNoOtherLines`.
