# After power cuts a healthy cluster failed a short id

- **Found by** `TestAMigrationOutlastsPowerCuts`, twice, on busy machines.
- **How it showed.** `status` said healthy. Then `coppice check show` waited 12 s, and failed with "too few of its nodes are up to date".
- **Causes.**
  1. Each node opens a gap in all 4,096 partitions after a power cut. `status` knew nothing of gaps, and a worker looked for them only every 10 s.
     So the first request closed them: 32,768 entries after three cuts, which took 3 to 5 s under the race detector.
  2. That time counted against the search's 5 s of patience. If its next lookup showed a gap that it had not closed itself, because another node
     was quicker or one node's list of gaps came late, it gave up one round short of the answer.
  3. The last read of a short id was not tried again at all.
- **Wrong guess.** The catalog's leader changed just then, but has no part in this. Gaps and the rescan's cursor are durable. Another power cut
  begins the rescan again, as it must.
- **Fix.** A node that opens a gap reports that, and the cluster is `repairing` until it is closed. The node closes it itself, in its turn.
  A search counts only rounds that got nowhere, for its first 30 s. The last read is as patient. Closings are written 4,096 at a time.
- **Cost.** Health comes some seconds later after a majority of any partition has restarted, and always waits for the rescan. A node of 065f5527 reports no gap.
- **Tests.** `TestASearchThatWasLongOverGapsGoesOnIfAnotherNodeClosedThem` and `TestAShortIDOutlastsOneLateAnswer` give the same error without the fix.
  Real nodes gave it too, after 12.3 s, when one was paused for 4 s during the request. Also `TestAClusterIsNotHealthyAfterAPowerCutUntilItsIndexIsRefilled`.
