# A restored repository denied its commits

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** After a restore of repeated backups, a fetch of a branch's inner commits got "not our ref", and `fsck` said ok.
- **Cause.** When a line grew by one position, the indexer took the record's tip for the new commit. A restore writes the last tip first.
- **Fix.** The indexer always reads the pack. Format 4 begins with a rescan, which mends existing indexes. It needs no gap, since whoever awaits the indexer awaits its rescan. `fsck` looks up each commit outside trunk, does not count a push's hint, and adds what is missing.
- **Test.** `TestALineThatGrowsByOneCommitOtherThanItsTipIsIndexed`, `TestFormat4MendsAnIndexThatLacksCommits`, `TestACommitThatOnlyAHintNamesIsReportedAndIndexed`.
- **Cost.** The indexer reads a small pack for each push, as a rule from its own node. `fsck` makes a lookup for each commit outside trunk. Neither was timed. Short and absent ids wait for the one rescan.
