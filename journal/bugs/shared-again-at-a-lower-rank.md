# After `recover`, `fsck` named branches that could be read

**How it showed.** Once in 900 random recoveries: "that line has rank 4, and should have rank 5".

**Cause.** The recovery took a line back to before it was shared, and before it had its highest base. A later push shared it
again, at a lower rank. Its old borrowers were then whole, but had noted the old rank.

**Fix.** `fsck` accepts a lower rank of a line from before a recovery. Such a line takes no more bases, so its rank cannot
come out higher. It is still below each borrower's, and a fetch goes by the lines' own ranks.

**Cost.** None.

**Test.** `TestABranchIsSoundAgainOnceItsBaseIsSharedAgain` in `internal/service/push`.
