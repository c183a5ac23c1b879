# The time of a wide mirror grew with the square of its objects

**How it showed.** At the end of `trust-disks`, which has tiny limits, a mirror spent over six minutes on one core in planning its pack.

**Cause.** [The set of ids](wide-mirror-refused.md) wrote a run whenever its memory was full, and never merged them. Each lookup read every run.

**Fix.** A new run takes in those that are no larger, so their number grows with the logarithm of the ids.

**Cost.** Each id is written that many times, and a merge needs room for a second copy of what it merges.

**Test.** `TestASetThatSpillsAgainAndAgainKeepsEveryIDInAFewRuns` in `internal/service/fetch`.
