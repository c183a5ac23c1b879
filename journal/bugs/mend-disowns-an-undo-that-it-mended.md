# `mend` said that a history which it had mended could not be restored

**Who found it.** A model testing the fixes from outside.

**How it showed.** Another branch was built on a deleted one whose pack was lost. `mend` salvaged the deleted branch, and then warned that it could not be restored. It could.

**Cause.** `fsck` warned of the ref of any shared pin that had a lost pack. A salvage hands the undo on to a new pin, and leaves the old one only to lend.

**Fix.** Such packs are still marked, so that no push borrows them. The warning names a ref only if its own undo has the pack, or borrows it.

**Cost.** A check that finds such a pack lists the pins twice.

**Test.** `TestOnlyTheDeletedBranchesThatAreNotMendedAreWarnedOf`.
