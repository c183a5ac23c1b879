# Open: a view that was written by a clock that was ahead stays wrong until that time has come

**How it showed.** A ref that was pushed and deleted while cluster time was a day ahead could not join its pusher's view
again for a day.

**Cause.** While only two nodes answer and their clocks differ, cluster time is the later of the two. In a view the later
stamp wins, so a removal from that time beats each addition since. Refs from that time also keep the top places.

**Fix.** None yet. To stamp with the earlier clock would put every new ref at the bottom of its view whenever a clock is
behind. A writer could outbid the removal only if it read that first, and a read of the index returns no removals.

**Cost.** None. Another user name has another view, and a `/~` URL needs none.

**Test.** `TestAViewRecoversFromAClockThatWasAhead` in `internal/service/advertise`, which is expected to fail.
