# Open: a line that has been cut cannot always be mended if its borrowers are lost too

**How it showed.** A branch was stacked on one that was then deleted, and both lost their packs. From a complete clone, `coppice mend`
said that the clone's history had 0 commits in the place of those that were lost. So did a trunk that had once been forced.

**Cause.** A line that has been cut has no tip, and only its borrowers say what it held. Theirs were lost commits too, so the mend asked
the clone for nothing, and each line waited for the other.

**Fix.** In part. The mend asks for what those borrowers reach, and must guess which of it was the line's. Nothing that survives says so.

| The guess | Random histories that were refused |
|---|---|
| The oldest commits of one borrower | 12 of 150, as "no order of its commits suits all the refs" |
| Those that the most borrowers reach, and that every cover allows | 22 of 600 |
| Rather, one such commit whose history just fills the gap | 8 of 900 |

The first guess also misled fetches. A borrower that the clone lacked was still taken to reach all of the line, so its owner was
not sent a commit that had been put there by mistake. To cover all that was mended is now in doubt, like any other cover.

**Cost.** Whoever has such a borrower is sent more than they need, until it is mended. After a wrong guess a borrower must be deleted and
pushed again, and a fetch of it alone fails though its own pack has come back.

**Test.** `end_test.go` in `internal/maintain/mend`. `TestACompleteCloneMendsAnyLineThatWasCut` and
`TestABranchThatAGuessLeftOutCanBeFetchedOnceItsPackIsBack` are expected to fail.
