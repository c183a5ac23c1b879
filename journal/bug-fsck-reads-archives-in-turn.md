# `fsck` spent much of its time on the ref log, one archive after another

**How it showed.** In the long fault runs, the checks of three repositories took over a minute after each harm to a disk, and in `bucket`
one had outlasted its 90 s. Samples showed a single goroutine at work for many seconds, after every ref had been checked.

**Cause.** A repository has an archive of its log in each of 1,024 slots. They were checked in turn, at two round trips each.

**Fix.** They are checked side by side, as the refs are.

**Cost.** None.

**Test.** `TestTheArchivesOfTheRefLogAreReadSideBySide` in `internal/maintain/fsck`.
