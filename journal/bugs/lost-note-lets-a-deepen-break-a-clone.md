# In version 0, a `--deepen` whose note was lost could break its clone

**Found by** a model testing 065f5527 from outside, which reasoned it from the code.

**How it shows.** Three things happen between two requests of one `--deepen` over HTTP. Another of the clone's branches is deleted, the index [loses the note](miss-after-resume.md)
of the boundary that was told, and the same user runs the same fetch in an identical clone. The first fetch then succeeds, and `git log --all` fails. It has been shown in memory, and not on a cluster.

**Cause.** The first fetch goes by [the second's note](deepen-race-corrupts-clone.md). Their requests are the same, byte for byte.

**Fix.** There are no notes. `--deepen` [depends on the request alone](../deepening.md), and what would still need a note is refused.

**Cost.** In version 0 over HTTP, `--shallow-exclude` cannot deepen a clone, and `--unshallow` must want every live branch that is shallow.

**Test.** `TestVersion0DeepensWhatItWantsWhateverMovesBetweenItsRequests` and `TestVersion0OverHTTPIsRefusedWhatARefCouldTakeBack`.
