# A change in review could be passed over for any time

**Found by** a model reading the code.

**How it showed.** It was not seen, but half a minute to notice a `check set` was no bound.

**Cause.** Each round drew its 512 changes at random.

**Fix.** Rounds take them in turn.

**Test.** `TestEveryChangeInReviewIsJudgedInItsTurn`.
