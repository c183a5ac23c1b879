# A part of an old squash lands again

**Found by** a model reading the code.

**How it shows.** A change landed beneath a squash of 0.3 or 0.4, and its outcome expired before the upgrade. It is reverted, and pushed again. It then lands a second time.

**Cause.** Such a squash stands only for its last commit, and [the search at the upgrade](../squashes-stand-for-their-parts.md#what-earlier-releases-left) goes by outcomes.

**Fix.** An admission to a checked queue looks at the queue's commits since its fork. It is refused if a squash holds one of its commits and kept that edit, and the branch no longer has it.
Nothing says which repositories have such squashes, so every change pays. A node reads each of those commits once, and keeps checksums by position, as it does for patches.
A merge or squash whose fork is too far back for its allowance is refused as too costly, as a rebase already was.

A model testing from outside then had the revert land while the change waited. So each new candidate is judged likewise.

**Test.** `TestAChangeThatWaitsWhileAPartOfAnOldSquashIsRevertedDoesNotLandThatAgain`, `TestAChangeBeneathAnOldSquashDoesNotLandAgainThoughItsOutcomeExpiredBeforeTheUpgrade`, `TestAChangeIsKnownByItsMessageInASquashThatListsNoParts`, `TestWhatAnOldSquashUndidOrStillHasIsNoReasonToRefuse`.
