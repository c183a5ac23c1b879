# A fleet paid for refs that it was not shown

**Found by** a model testing from outside.

**How it showed.** A push cost 12 ms of CPU beside 300 busy branches, and 70 ms beside 3,900. A fetch of one branch cost 2 ms, and 40 ms beside 240,000 unlisted tags.

**Cause.** The record of every ref with a notice was read, and the tables were filtered until 256 refs counted.

**Fix.** Past 256 notices a shared caller asks the tables, which take the latest 256 before any filter. Of another credential they look at the latest 50,000.

**Cost.** A busy fleet's push asks every shard. Its tags and listed refs take places among its 256.

**Test.** `TestAFleetsListingCostsNoMoreWithMoreBusyRefs` and `TestAQueryLooksOnlySoDeepIntoAnotherGroupForRefsThatCount`.
