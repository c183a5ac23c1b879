# An outage timed checks out

**Found by** a model testing from outside.

**How it showed.** After a stop or a pause that outlasted `--check-timeout`, every change under test was dropped, though CI could not have reported.

**Cause.** All time since the request counted.

**Fix.** A node counts, in memory, the time between its own readings of a run's statuses. A gap counts for a tenth of the time-out at most. So a time-out comes late if the queue's node changes.

**Test.** `TestNoOutageTimesACheckOut`.
