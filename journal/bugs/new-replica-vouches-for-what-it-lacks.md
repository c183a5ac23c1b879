# A new replica of the index vouched for entries that it never got

**Who found it.** A model that read 065f5527. It was reproduced in a test.

**How it showed.** An entry was on two replicas of three. A newcomer took the place of one. One of the two was away, and the other was wiped. The newcomer and
the third then made a majority with no entry and no gap, which a fetch takes for "not our ref".

**Cause.** Only a partition's present replicas were [counted as in doubt](stale-survivor-keeps-its-witness.md), and a newcomer doubted nothing.

**Fix.** Any node that may hold entries, and has not been heard, counts as absent. A node that takes over a partition counts itself as wiped, unless it has
heard from all of them and none is in doubt. Newcomers do not count each other, or all growth by several nodes would cost a rescan.

**Cost.** A join or removal while another node is down or just starting costs one rescan, at the next miss.

**Later.** Both holders could be wiped, and have synced again, before the newcomer had fetched from either. So a node that suspects itself now counts a newcomer that has yet to sync.
A restart during a join may thus cost a rescan. A newcomer of 065f5527 does not say that it is one.

**Test.** `TestANewReplicaThatMayLackAnEntryVouchesForNothing` and `TestAWipedReplicaTakesNoNewcomersWordThatNothingIsLost`.
