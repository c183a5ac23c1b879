# Restored queue drops a landed change

**Found by** a model testing 065f5527 from outside.

**How it showed.** A change that landed during a backup was on the restored trunk, and the restored queue dropped it for missing objects.

**Cause.** The backup had it as waiting, without its refs, and a round never looked for it on the branch.

**Fix.** As for [stacked changes](stacked-change-lands-and-is-dropped.md). One that is on no branch and has no ref is told to push again.

**Test.** `TestARestoredChangeThatHasNoRefsEndsAsItsBranchSays`.

**Cost.** None more.
