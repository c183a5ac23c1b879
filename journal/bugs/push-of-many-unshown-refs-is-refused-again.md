# A push to many unshown refs was refused again

**Found by** a model testing 065f5527 from outside.

**How it showed.** A push to 300 unlisted branches was told that each "is listed from now on". It passed only at the fourth run.

**Cause.** Only 128 were hinted, and the messages did not depend on that.

**Fix.** The refs that an advertisement has no room for are told to use the `/~/PREFIX` URL, which works at once. An advertisement must stay bounded.

**Cost.** None.

**Test.** `hints-after-refusals.txtar` and `TestEveryHintableRefIsShownAfterItsRefusal`.
