# A resumed restore built on packs that had gone

**Found by** a model testing the fixes to the operator's tools from outside.

**How it showed.** Every copy of a pack was lost between an interrupted restore and its repeat. That said "Restored", and the repository could not be cloned.

**Cause.** It took a record for proof of its packs, for history and for Git LFS alike.

**Fix.** It reads a block of each extent that it would build on. A lost file is sent again. Lost history ends that restore with an error, and the next begins afresh. An outage only fails the step.

**Test.** `TestAResumedRestoreBuildsOnNoPackThatHasGone`.

**Cost.** Those reads, when a restore is resumed. [A later fix](resumed-restore-keeps-a-rotten-pack.md) reads every block.
