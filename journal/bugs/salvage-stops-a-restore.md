# After a salvage, `coppice ref restore` could refuse a branch that had lost nothing

**How it showed.** A branch was deleted, and the one that it was stacked on lost a pack. `coppice mend` passed. Within the grace period,
the restore was refused for that pack, though every commit had a sound copy.

**Cause.** Only refs are salvaged. The pin still rested on the line that its lender had left, and so did its deltas.

**Fix.** A push that sends no pack, and meets a lost one, is tried once more as a [salvage](../../docs/design/pack-storage.md#salvage).
A search for a root that fails for a lost pack now goes on to trees and blobs, or a tag of one could not be salvaged.

**Cost.** Such a restore stores its commits again. One that is refused first walks back to the gap, within the budget of a push.

**Test.** `TestARefIsRestoredThoughItsLenderWasSalvaged` and `TestATagOfATreeIsSalvaged` in `internal/maintain/mend`.
