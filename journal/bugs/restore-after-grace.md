# `ref restore` undid a force-push or a deletion of any age

**How it showed.** A branch whose old line a tag borrowed was sent back to it, long after the grace period.

**Cause.** It counted on an old pin having gone, but a pin stays while its line is borrowed.

**Fix.** It passes over pins that are a grace period old.

**Cost.** None.

**Test.** `ref-restore-after-grace.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
