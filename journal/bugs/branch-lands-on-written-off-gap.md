# A branch that came to rest on a gap after that was written off could not be mended

**How it showed.** In a test, a push was paused before its swap. Meanwhile the line that it borrowed lost a pack, and `coppice mend` salvaged that line's ref
and hid the gap. The push then landed. `fsck` named its branch, and no mend did anything about it.

**Cause.** Mending looked only at the visible part of each line, and so never looked for the borrowers of a hidden gap. A worker could not show the gap
again either, since it must read the last root that is borrowed.

**Fix.** The refs that borrow a hidden gap are listed for salvage.

**Cost.** None.

**Test.** `TestABranchThatLandsOnAGapAfterItWasWrittenOffIsMended` in `internal/maintain/mend`.
