# `fsck` called a branch broken whose history was whole

**Found by** a model testing 065f5527 from outside.

**How it showed.** The branch borrowed the start of a line. That line had lost its end, and so had its base.

**Cause.** The check stopped at the lost base, so the lender's own loss had no mark. The search for its sound prefix then failed on that pack.

**Fix.** Before that search, the check marks the losses of the lender and of all its bases.

**Test.** `TestABranchIsSoundThoughItsLenderAndThatOnesBaseHaveLostTheirEnds`.

**Cost.** None unless a check has failed.
