# Fixed: the merge queue called a change costly when it had only waited

**Found by** a model testing 48e27d9f from outside, twice in five runs of tangled merges and landings while nodes were killed.

**How it was traced.** Six clients merged each other's branches and trunk at random, and landed in all three styles, on three nodes. A build logged the work and the time of each merge.

| Run | Landings | Most work for one change | Refused |
|---|---|---|---|
| 150 s, a kill every 9 s | 721 | 108 MiB | 0 |
| 300 s, the same | 1,274 | 150 MiB | 0 |
| No kill, 4,000 files in one folder, and a load average of 120 to 200 on 32 cores | 491 | 163 MiB | 1, at 148 MiB of the 384 allowed, after 10.6 s |

A merge of as much work took 0.6 s earlier in that run. So the one refusal was for time, and the time was spent waiting.

**Cause.** No wait is charged as work, which was the first guess. But the refusal for time ended "it costs more than the merge queue allows", as does the refusal for work.
Only a change that needs over 16 MiB of work has a timeout, and tangled ones do. Nearly all of it goes to merging merge bases, whose own bases are again several, far back into history.
Git's merge does the same, and took 3 to 9 s of CPU in those clones. That work grows with the tangle, so a longer run would meet the stated limit, and be told so truly.

**Fix.** The refusal for time says that a node may be down or busy, and speaks of no cost. Its reason was already `busy`, so a checked queue never dropped a change for it.

**Test.** `TestAChangeThatWaitsForANodeIsToldToTryAgainAndNotCalledCostly`.
