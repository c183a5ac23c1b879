# Open: two listings in a row seem to differ in an unlisted branch

**How it shows.** At 2f76263a, two of the eight long listing games of `usual-6` failed: 1300 at step 1,234, and 1301 at step 990. In each, a user's `git fetch --prune` was not listed `agents/1`, and the game expected it.
The listing games of `usual-3`, `recent-3` and `tiny-6` passed.

**The cause is not known.** In both transcripts the branch had been deleted and then made again by another user, and the first had not pushed it since. So that user was no owner, and had only named it.
The game expects such a ref only if `git ls-remote` has just shown it. Two nodes may then have differed in a hint, which would break no promise. We have not confirmed that.

**Test.** `make differential SEED=1 ONLY='usual-6/130[01]'`.
