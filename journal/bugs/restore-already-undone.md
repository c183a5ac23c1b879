# `ref restore` dropped later commits from a branch that had got its lost commits back

**How it showed.** A colleague's push had brought the dropped commit back, with new work on top. The restore forced the branch
back over that work.

**Cause.** It never asked whether the present tip reached the pin's.

**Fix.** It asks, and then changes nothing. Lost history counts as not reached, since restoring is a way out from a lost pack. Any
other failure fails the restore.

**Cost.** A restore reads two tips.

**Test.** `ref-restore-already-undone.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
