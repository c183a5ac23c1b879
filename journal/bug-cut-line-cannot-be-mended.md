# A line that had been cut could not be mended if its borrowers were lost too

**How it showed.** A branch was stacked on one that was then deleted, and both lost their packs. From a complete clone, `coppice mend`
said that the clone's history had 0 commits in the place of those that were lost. So did a trunk that had once been forced.

**Cause.** A line that has been cut has no tip, and only its borrowers say what it held. Theirs were lost commits too, so the mend asked
the clone for nothing, and each line waited for the other.

**Fix.** The mend asks for what those borrowers reach, and fills the line with the oldest of it.

**Cost.** It is a guess. If it is wrong, a second borrower may have to be deleted and pushed again.

**Test.** `TestALineThatWasCutIsMendedThoughItsBorrowersAreLostToo` in `internal/maintain/mend`.
