# A part of an old squash lands again

**Open.**

**Found by** a model reading the code.

**How it shows.** A change landed beneath a squash of 0.3 or 0.4, and its outcome expired before the upgrade. It is reverted, and pushed again. It then lands a second time.

**Cause.** Such a squash stands only for its last commit, and [the search at the upgrade](../squashes-stand-for-their-parts.md#what-earlier-releases-left) goes by outcomes.

**A way to fix it.** A squash of 0.4 lists its parts, so an admission could read the queue's commits since its fork. Nothing says which repositories have such squashes, so every change would pay that for ever. It was not built.

**Test.** `TestAChangeBeneathAnOldSquashDoesNotLandAgainThoughItsOutcomeExpiredBeforeTheUpgrade`.
