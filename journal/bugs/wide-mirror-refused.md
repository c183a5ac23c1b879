# A mirror was refused once its short branches had 8 million objects together

**How it showed.** `git clone --mirror`, which the guide gives as a backup, failed with "this fetch is too large to plan
at once".

**Cause.** The ids of a short span are always remembered, so that no object is sent twice, and a fetch was refused past
8 Mi ids.

**Fix.** The set of ids writes itself to a temporary file, as a sorted run, whenever it has 4 Mi in memory (`idset.go`).
The refusal and the planner's second attempt are gone. Once 16 lines are looked up and not remembered, the later long
lines are remembered too, so that thousands of them do not cost their square.

**Cost.** Only in such a fetch: 20 bytes of disk for each id, and a read of 2.5 KB from each run for each later entry.

**Test.** `TestAMirrorMayHaveMoreIDsThanFitInMemory` in `internal/service/fetch`.

**Found by** the review of bd82da2.
