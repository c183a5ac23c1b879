# After a mend, the merge queue dropped an edit that undid an earlier change

**How it showed.** A change was landed, and its pack was lost and mended. Its author undid the change in a commit on top, and sent
that. The queue acknowledged it and landed nothing.

**Cause.** Only the lost pack said which pushed commits the queue's own stood for, and no clone knows. So the queue took the change and
its undoing for one new change, which came to nothing.

**Fix.** Each landing also writes that list to the index, and a mend puts it back in the pack.

**Cost.** An index entry for each landed commit, which no one waits for and which is never removed. A mend makes a lookup for each
commit. A list of which the index too has no copy, such as one from before this fix, is still lost with its pack.

**Test.** `TestWhatHasLandedIsRememberedThoughItsPackIsMended` in `internal/service/mergequeue`.
