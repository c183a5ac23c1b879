# A late push over HTTP/2 undoes a deletion

**Found by** a model testing from outside.

**How it showed.** Behind a proxy that speaks HTTP/2 to the nodes, pushes waited 5 s at a paused node, and brought back branches that had been deleted meanwhile.

**Cause.** [A request's age and its client's close](push-outlives-a-lost-close.md) were both read from its socket, which HTTP/2 shares. The resets waited behind other requests, whose bytes made the old ones look fresh.

**Fix.** While it has such a connection, a node watches for its own pauses. A request that it reads from one within 2 s of waking is taken to have waited for the whole pause.

**Cost.** In those 2 s, a fresh push over HTTP/2 is refused if its ref was deleted or moved during the pause. It can be made again.

**Test.** `TestAPushOverHTTP2ThatIsReadJustAfterAPauseUndoesNoDeletion` and `TestARequestThatIsReadJustAfterAPauseMayHaveWaitedForAllOfIt`.
