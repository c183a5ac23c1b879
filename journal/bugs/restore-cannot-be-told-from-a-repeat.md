# `coppice ref restore` can refuse an undoing, or a late repeat

This bug is open.

**How it showed.** A topic was forced back, and restored to an older commit than the one that was dropped. To name the tip that this replaced was refused.
And a bare restore that was repeated after the force-push's grace period failed, though the ref was as asked. Testers of the fixes to repeated restores found both.

**Cause.** A restore that is a fast-forward leaves no pin, so its undoing looks like a repeat that would drop later pushes. A late repeat finds only the restore's own pin.

**Fix.** None was tried. The record would have to say that its last update was a restore. The refusals stand, since a guess could drop a push.

**Cost.** None. Nothing is changed, and `coppice ref set` does the job.

**Test.** `ref-restore-older-id.txtar` in `test/scenarios/testdata`, which is expected to fail. The late repeat has none.
