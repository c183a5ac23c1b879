# A dead shard hid an earlier token's branches

**Found by** a model testing from outside.

**How it showed.** An earlier token had made 4,500 branches. With a shard down, its successor's push took a third of them for absent.

**Cause.** That token had no rows, and a partial answer of the tables was allowed to stand.

**Fix.** A partial answer stands only beside rows that lack nothing which is promised, or for a fleet that is too large for rows.

**Cost.** Any token with 4,097 to 10,000 refs under your user name fails your plain pushes while a shard is down. So does a place with over 1 MiB of rows. A small fleet's push fails while there are no rows to read.

**Test.** `TestEveryListingIsWholeUpToTheStatedCountsOrFailsInAnOutage` and `TestManyCredentialsUnderANameNeitherStopNorHideAnyInAnOutage`.
