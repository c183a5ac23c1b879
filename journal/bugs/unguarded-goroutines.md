# A panic in some of a request's goroutines would have ended the node

**How it showed.** With a store that panicked at one read, `fsck` or any read through the cache of blocks ended the process.
No input is known that causes such a panic.

**Cause.** Each goroutine must catch its own panics, and twenty did not: all of a check's, the shared read of blocks, hedged
calls, uploads, a part of each ref's update, and a worker's rewriting of what a client pushed.

**Fix.** They do, and a test reads the source for any that does not. Every recursion was looked at too. Trees stop at 2,048
levels, deltas at the depth of a stored chain, and bases at their number; diffs halve; tags, globs and filters do not
recurse.

**Cost.** None. The stores' own loops still end the node, by design.

**Test.** `TestEveryGoroutineOfARequestCatchesItsPanics` in `test/layers`, `TestAPanicFailsTheCheckAndNotTheNode` in
`internal/maintain/fsck`, and `TestAPanicInASharedReadFailsThatReadAlone` in `internal/store/packstore`.
