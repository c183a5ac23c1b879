# Cut off node finishes revoked downloads

**Found by** a model testing 065f5527 from outside.

**How it showed.** A node that was cut off sent whole downloads to a revoked token.

**Cause.** Only the start of a request asked whether the node was in touch.

**Fix.** Each part of an answer asks, and pauses while the node cannot tell. To end it at once would have an election end every clone.

**Test.** `TestADownloadFlowsOnlyWhileItsNodeIsInTouch`.

**Cost.** A download fails after a pause of 30 s.
