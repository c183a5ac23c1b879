# An earlier token's refs gave way to the present one's

**Found by** a model testing from outside.

**How it showed.** An earlier token had made 2,000 branches, and the present one 9,500. `git fetch --prune` succeeded, and dropped 1,499.

**Cause.** The owner tables were asked for 10,001 refs in all, own and others' together.

**Fix.** [The two are bounded apart](../whole-listings.md).

**Cost.** A caller with over 256 refs of its own and 10,000 in all may ask the tables a third or fourth time.

**Test.** `TestAnEarlierTokensRefsDoNotGiveWayToThePresentOnes` and `TestEveryListingIsWholeUpToTheStatedCountsOrFailsInAnOutage`.
