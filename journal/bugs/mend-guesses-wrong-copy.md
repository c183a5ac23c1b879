# Mending from a complete clone put the wrong commits in a line

**How it showed.** `develop` had a tag at its first commit, which trunk had merged, and had merged trunk back. Its packs
were lost. The mended pack held a commit of trunk in place of the tagged one, so the tag was broken for good.

**Cause.** When the walk found too few commits, it took the first borrowed one that it met for a copy. It never asked
whether some borrower needed a particular commit in the gap, and then dropped the claim that did not fit.

**Fix.** The commits that a claim can find nowhere else are taken to be in the gap before any guess is made.

**Cost.** None.

**Test.** `TestACommitThatATagBorrowsStaysOnItsLine` in `internal/maintain/mend`.

**Found by** the review of bd82da2.
