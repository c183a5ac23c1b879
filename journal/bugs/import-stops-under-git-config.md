# An import still stopped at a trunk that had gone on, under some of Git's settings

**How it showed.** With `protocol.version=0` or `fetch.negotiationAlgorithm=noop`, it brought no other ref, however often it was run.
A model testing [the earlier fix](import-stops-at-a-branch-that-is-ahead.md) found it.

**Cause.** It asks whether the server has any of trunk's history with `git fetch --negotiate-only`, which those settings disable.

**Fix.** An import overrides both, whenever it talks to the server.

**Cost.** None.

**Test.** `import.txtar` in `test/scenarios`.
