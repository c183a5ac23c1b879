# Open: a wide fetch lacks an unlisted branch that its user has pushed

**How it shows.** At 2f76263a, two of the eight long listing games of `usual-6` failed: 1300 at step 1,234, and 1301 at step 990. In each, the game counts a user among the owners of `agents/1`,
and that user's `git fetch --prune` was not listed it. In 1301 the fetch pruned its tracking ref, just after another user had forced the branch.
The listing games of `usual-3`, `recent-3` and `tiny-6` passed.

**The cause is not known,** nor whether the server or the game is wrong about the owners.

**Test.** `make differential SEED=1 ONLY='usual-6/130[01]'`.
