# A line that had been cut could not always be mended if its borrowers were lost too

**How it showed.** A branch was stacked on one that was then deleted, and both lost their packs. From a complete clone, `coppice
mend` said that the clone's history had 0 commits in the place of those that were lost. So did a trunk that had once been forced.

**Cause.** A line that has been cut has no tip, and only its borrowers say what it held. Theirs were lost commits too.

**Fix.** The line keeps its gap, and its borrowers are [salvaged](../../docs/design/pack-storage.md#salvage). Three ways of guessing
its commits were tried first. The best was still refused in 8 of 900 random histories, and a wrong guess left a borrower unfit to
fetch though its own pack came back.

**Cost.** If trunk is one of the borrowers, it stores again all that follows the gap, and every branch that rests on that gets a
new line.

**Test.** `end_test.go` in `internal/maintain/mend`, and `mend-salvage.txtar`.
