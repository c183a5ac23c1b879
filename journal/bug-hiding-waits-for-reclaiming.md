# Dropped history is served past two grace periods while a very long line is reclaimed

This bug is open.

**How it showed.** With a grace period of 4 s, a trunk of 600,000 commits was forced back. Commits that were then forced off another repository's trunk were
served by id for up to 15.8 s, against 4.6 s otherwise. A tester of maintenance found it.

**Cause.** A round of retirement removes the index entries of the lines that it reclaims, one for each commit, before it hides any more.
That takes about 2 s for 100,000 commits, so it matters only with a short grace period.

**Fix.** None was tried. Entries and packs could be removed from a queue of their own, after the swap.

**Cost.** None.

**Test.** `TestHidingOneLineDoesNotWaitForTheReclaimingOfAnother` in `internal/maintain`, which is expected to fail.
