# A change that rivals kept beating called the catalog group unavailable

**Found by.** `TestConcurrentUpdatesLoseNothing`, on a very busy machine.

**How it showed.** It panicked with "the catalog group is unavailable".

**Cause.** One limit of 10 s covered all the tries of a change. A loser pauses for up to a second, and a winner's next change begins at once, so the loser could
spend it all while the group committed others' changes. This is reasoned from the code, since the run left no trace.

**Fix.** A conflict shows that the group works, so it renews the limit.

**Test.** `TestAChangeThatRivalsKeepBeatingDoesNotCallTheGroupUnavailable`.
