# A plain clone of a large repository was refused as costing too much

**How it showed.** With 24 million objects on trunk and 4 million more on branches, every clone failed with "it needs
far more work than its size explains".

**Cause.** Each entry after the first line is looked up in every pack of the lines before it. All of that happens before
the client has read anything, and so before it has earned anything.

**Fix.** Each stored entry that is planned earns the cost of its own lookups. That depends on what is stored, and not on
what a request says.

**Cost.** None.

**Test.** `TestSizeAloneDoesNotSpendTheBudgetOfAClone` in `internal/service/fetch`.

**Found by** the review of bd82da2.
