# A fetch in version 0 ended with "bad band #69"

**How it showed.** The outside check, with seed 602 and tiny limits, broke `closed` once. The node's log said that a pack no longer existed.

**Cause.** The boundary and the acknowledgments were written before the pack was planned, and were too long to be held back. So the plan could not be
made again, and its failure went as a line `ERR` to a client that by then read only bands.

**Fix.** They are the pack's preface, as in version 2.

**Test.** `TestALongRoundOfVersion0IsPlannedBeforeItIsAnswered`.

**The same run broke `events`,** and that was the checker's fault. A watcher got status 410 when it was 234 s behind. The proof for each message and the
window of the log were both suspected, wrongly. On full cores, clients queued for up to 2.4 s at the record's lock, once for each event. The record now has no lock, and the rule is unchanged.
