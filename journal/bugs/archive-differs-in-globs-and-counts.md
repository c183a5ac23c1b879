# Archives differed from Git's in globs and in counts

**Found by** a model testing the fixes to 065f5527 from outside.

| How it showed | Cause | Fix |
|---|---|---|
| `:(glob)b**` left out the files in folders. | Git cuts off the plain start of a pathspec before it matches, so `**` then begins the pattern. | So does the server. |
| `*/` gave an empty archive, and so did an exclusion of everything. | The slash was dropped, and exclusions were not checked. | Both are refused, as by Git. |
| `%(describe)` had another number where dates tie or run backwards. | The server counted `TAG..COMMIT`. Git counts what its walk by date meets first. | The walk is that of Git 2.56. Older ones can differ from that. |
| `%D` with a shard down said "the server failed". | A partial listing was not known as an outage. | It says that part of the cluster cannot be reached. |

**Cost.** None.

**Test.** `TestPatternsChooseWhatStockGitsDo`, `TestARemoteArchiveCountsFromATagAsStockGitDoesWhateverTheDates` and `TestAPartialListingIsToldAsAnOutage`.
