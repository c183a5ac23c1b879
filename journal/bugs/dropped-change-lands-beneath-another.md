# A dropped change landed beneath another, and was still called dropped

**Found by** reading the queue's rounds.

**How it showed.** A change was withdrawn, and one that was built on it landed both commits. The first still read `dropped`.

**Cause.** Only waiting changes were compared with the branch.

**Fix.** Before a round saves a change as landed, it looks up the outcomes of its other commits. Each dropped one that the branch has becomes `landed`, as it would if it were pushed again.
Those beneath a squash [at first stayed dropped](change-beneath-a-squash-stays-dropped.md).

The upper change still lands. It may be the very fix for the lower one's failure, and its own checks and approvals cover every commit. To drop it would
also let anyone end another's change, by queuing one of its commits and withdrawing that.

**Test.** `TestADroppedChangeThatLandsBeneathAnotherIsSaidToHaveLanded`.

**Cost.** One read for each landed change of several commits.

**Left.** A stored outcome stays `dropped` if [a plain push brings its commit later](dropped-change-comes-by-a-push.md), or if a node of 065f5527 settles the landing.
