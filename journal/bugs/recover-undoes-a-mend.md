# After `recover` had undone a mend, pushes and landings still went by the mended order

**How it showed.** A branch was made from a commit that a mend had moved. A recovery then undid the mend, and the lost
packs came back with their nodes. A push to that branch was acknowledged, and lacked objects. The merge queue landed a
patch that trunk had taken and reverted.

**Cause.** Both relied on a line's count of mends, which the recovery set back.

**Fix.** The queue's cache has the last recovery in its key. A push copies from a line whose base has a lower count than
the line knew. Packs stay marked as lost while such a line borrows them, since to find them would raise the count.
At first the count could still be raised by finding a pack that rested on those, and the next push again lacked objects.
Such a pack now stays marked too, until the line is mended.

**Cost.** To find a lost pack of a shared line from before a recovery takes one more scan of the repository's refs.

**Test.** `TestNoPushRestsOnTheOrderOfAMendThatARecoveryHasUndone` in `internal/maintain/mend`, and
`TestARevertedPatchIsLeftOutThoughARecoveryHasUndoneAMend` in `internal/service/mergequeue`.
