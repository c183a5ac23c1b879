# Open: in version 0, a `--deepen` whose note is lost can break its clone

**Found by** a model testing 065f5527 from outside, which reasoned it from the code.

**How it shows.** Three things happen between two requests of one `--deepen` over HTTP. Another of the clone's branches is deleted, the index [loses the note](miss-after-resume.md)
of the boundary that was told, and the same user runs the same fetch in an identical clone. The first fetch then succeeds, and `git log --all` fails. It has been shown in memory, and not on a cluster.

**Cause.** The first fetch goes by [the second's note](deepen-race-corrupts-clone.md). Their requests are the same, byte for byte.

**Fix.** None has been built. To move only the ends that the wants reach would need no notes, and would end [the lasting refusal](deepen-refused-until-a-push.md) too.
But Git does not want a branch that has not moved, so a plain `--deepen` would pass over it. Version 2 and SSH are not affected.

The index marks a partition that may have lost entries. But these notes cannot be written again and a client may pause for any time, so to heed the mark would refuse
such fetches for good. The ref store would not lose them, but they never expire, so readers could fill it.

**Test.** `TestADeepenInVersion0WhoseNoteIsLostIsNotTakenForALaterOne`, which is expected to fail.
