# A writer could create a protected branch that Git would take for a tag, if its tip rested on a lost pack

**How it showed.** With a rule on `refs/heads/tags/*`, a push with no pack made `refs/heads/tags/v1` from a deleted branch whose lender had been salvaged.

**Cause.** Such a push [is tried again as a salvage](salvage-stops-a-restore.md), and was marked as lenient so that old commits could be stored again.
That mark is an administrator's, and also lets an import have such a branch.

**Fix.** A salvage is excused from the strict check of objects, and from nothing else.

**Cost.** None.

**Test.** `TestARestoreThatBecomesASalvageIsSparedNoRule` in `internal/maintain/mend`.
