# Dropped history was served past two grace periods while a very long line was reclaimed

**How it showed.** With a grace period of 4 s, a trunk of 600,000 commits was forced back. Commits that were then forced off another repository's trunk were
served by id for up to 15.8 s, against 4.6 s otherwise. A model testing maintenance found it.

**Cause.** A round of retirement removed the index entries of the lines that it reclaimed, one for each commit, before it hid any more.
That takes about 2 s for 100,000 commits, so it matters only with a short grace period.

**Fix.** A round's removals go on beside the next rounds. Each is a swap of a record as it was marked, so it is as safe as a second worker's.

**Cost.** A later round may try a removal again, and lose. If four rounds are still removing, the fifth waits as before.

**Test.** `TestHidingOneLineDoesNotWaitForTheReclaimingOfAnother` in `internal/maintain`.
