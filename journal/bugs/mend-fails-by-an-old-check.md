# `coppice mend` could say that a sound repository was still damaged

**How it showed.** By reading: a second mend did the rest of the work after the check of the first, and before its next round.

**Cause.** A round that found nothing to do ended the command, with the report of the check before.

**Fix.** If that check met a lost pack, the command checks again before it fails.

**Cost.** One more check when a mend fails for a lost pack.

**Test.** `TestAMendThatAnotherHasOutrunPasses` in `cmd/coppice`.
