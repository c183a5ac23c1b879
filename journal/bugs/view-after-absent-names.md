# Fetches of 4,096 names that do not exist emptied the caller's view

**How it showed.** A user who polled for branches that were not there yet lost the one that they had fetched.

**Cause.** A fetch added a name before it knew that the ref existed, and then removed it. A set kept its latest 4,096
entries, removals included.

**Fix.** A fetch writes after its read, and only what exists. That also ends a race in which one fetch's removal beat
another's addition. Deletions still leave removals, so in a view those have a bound of their own.

**Cost.** A fetch by name, by a token that can write, takes one more round trip.

**Test.** `TestNoNumberOfAbsentNamesFillsTheView` in `internal/service/advertise`, and `RemovalsTakeNoRoomInAView` in
the index's contract.

**Found by** the review of bd82da2.
