# A push to many unshown refs was refused again

**Found by** a model testing 065f5527 from outside.

**How it showed.** A push to 300 unlisted branches was told that each "is listed from now on". It passed only at the fourth run.

**Cause.** Only 128 were hinted, and the messages did not depend on that.

**Fix.** Up to 1,000 more go into a set of their own, which the caller's pushes read for five minutes. That is as many as a small repository shows.
An advertisement must stay bounded, so any others are told to use the `/~/PREFIX` URL, which works at once. At first all past the 128 were.

**Cost.** For those five minutes, each push by that credential and user name reads those refs.

**Test.** `hints-after-refusals.txtar`, `TestHundredsOfRefusedRefsAreShownToTheNextTry` and `TestEveryHintableRefIsShownAfterItsRefusal`.
