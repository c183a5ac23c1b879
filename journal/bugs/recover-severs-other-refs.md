# One branch whose base `recover` had lost stopped sound branches, its own repair, and `mend`

**How it showed.** A recovery lost the end of trunk, which a shared branch had merged. A branch that borrowed only an
earlier part of that one could not be read, though pushes to it were acknowledged, and `fsck` named it. Deleting the
broken branch and pushing it again, as the guide says, was refused. So was every `mend` of trunk, until the deleted line
had been cut.

**Cause.** Readers, pushes, `fsck` and `mend` took a line with all its bases or not at all.

**Fix.** They go by the line's prefix up to the first root that needs what was lost. Only a line from before a recovery
is examined. It was found by pushing at random, setting some slots back, and following the guide.

**Cost.** After a recovery, a push that borrows from an older line also opens that line's other bases.

**Test.** `TestWhatARecoveryHasSeveredHarmsNoOtherRefAndCanBePushedAgain` in `internal/service/push`, and
`TestABranchThatARecoveryHasSeveredStopsNoMend` in `internal/maintain/mend`.
