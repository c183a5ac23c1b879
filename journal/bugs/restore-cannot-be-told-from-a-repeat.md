# `coppice ref restore` can refuse an undoing, or a late repeat

**How it showed.** A topic was forced back, and restored to an older commit than the one that was dropped. To name the tip that this replaced was refused.
And a bare restore that was repeated after the force-push's grace period failed, though the ref was as asked. Models testing the fixes to repeated restores found both.

**Cause.** A restore that is a fast-forward leaves no pin, so its undoing looks like a repeat that would drop later pushes. A late repeat finds only the restore's own pin.

**Fix.** A ref's record says whether its last update was a restore, in a byte that it already had. That replaces two guesses from the pins.

**Cost.** None. A ref that an older release restored lacks the mark, so to undo that restore may still take `coppice ref set`.

**Test.** `ref-restore-older-id.txtar` and `ref-restore-late-repeat.txtar` in `test/scenarios/testdata`.
