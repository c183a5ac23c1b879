# An update that began before the ref log was turned on wiped its ref's log

**How it showed.** A model testing the clients found it. A node was paused while `--log-retention` went from 0 to a week, and two updates of a branch were logged.
A third went through that node when it resumed. It was not logged, and the two entries were gone.

**Cause.** A push checks its rules again before the swap, but took the retention from the policy that it began with. With no retention, a record keeps no entries.

**Fix.** The entry is made by the same policy that permits the swap. The expiry of a ref does likewise.

**Cost.** None.

**Test.** `TestAMoveIsLoggedThoughItBeganBeforeTheLogWasTurnedOn` in `internal/repo/reflog`.
