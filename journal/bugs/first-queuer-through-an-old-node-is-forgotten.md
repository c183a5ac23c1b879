# The first queuer through a node of 0.5 is forgotten

**Found by** a model testing from outside.

**How it showed.** During a rolling upgrade, Ann queued two commits through an old node, and Bob built on the first through a new one. Ann could then approve that commit.

**Cause.** Release 0.5 writes no note of a commit's arrival, so Bob's push took it for new. Nothing corrected the note when a round traced Ann's change.

**Fix.** The note says when its change came. A round that traces an older change adds its pushers, and gives the note its name. Bob stays barred too. If Ann's change has ended by then, [the hole remains](own-approval-counts-if-queued-before-the-rule.md).

**Test.** `TestAChangeThatAnEarlierReleaseQueuedFirstGetsItsCommitsBack`.
