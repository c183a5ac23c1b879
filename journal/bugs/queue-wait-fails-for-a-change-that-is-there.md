# Queue wait fails for a change that is there

**Found by** a model testing 065f5527 from outside.

**How it showed.** A push to a checked queue said "Already on main", and `queue wait` then said that the change had never been queued.

**Cause.** Admission stored nothing for a change that adds nothing.

**Fix.** It stores the outcome `landed`, which supersedes an earlier drop. A repeat keeps the first outcome.

**Test.** `TestAChangeThatAddsNothingHasOneOutcome`.

**Cost.** One write for such a push. Webhooks get its `landed` event with no `queued` before it.
