# `fsck` spent most of its time on a few waits, one after another

**How it showed.** In the long fault runs, the checks of three repositories took over a minute after each harm to a disk, and in `bucket`
one had outlasted its 90 s. For over half of that time a single goroutine was at work.

**Cause.** A repository has an archive of its log in each of 1,024 slots, and they were checked in turn, at two round trips each.
And a verification kept its core while it waited for a pack or a record, so that on average two thirds of the check's four cores were only waiting.

**Fix.** The archives are checked side by side, as the refs are. A verification gives up its core while it waits.

**Cost.** Up to 24 more verifications are under way, each with an object or two in memory.

**Test.** `TestTheArchivesOfTheRefLogAreReadSideBySide`, `TestAVerificationThatWaitsForAPackHoldsNoCore` and
`TestAVerificationThatWaitsForItsBasesHoldsNoCore` in `internal/maintain/fsck`.
