# Rerun check times out at once

**Found by** a model testing 065f5527 from outside.

**How it showed.** A change that had long waited for review was dropped as `timed_out` as soon as CI began a second run, or a check was replaced.

**Cause.** Any pending check was timed from when the candidate was made.

**Fix.** A change's record says which tests were asked for, and when. A test that begins again after it has ended restarts that clock. A new test, or new reporters, get a new candidate unless there is a result already. See [the decision](../queue-rounds.md).

**Test.** `TestACheckHasItsWholeTimeWheneverItIsAskedForAgain`.

**Cost.** One write for each such event. A change that waits during the upgrade gets its whole time once more.
