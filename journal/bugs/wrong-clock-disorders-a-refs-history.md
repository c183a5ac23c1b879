# After a wrong clock, a restore undid the wrong update (narrowed)

**Found by** a model testing from outside.

**How it showed.** A branch was deleted while two nodes' clocks were 15 days apart, and the third was away. Later, with all clocks right, `ref restore` undid that deletion, and not a later force-push. The ref log was out of order too.

**Cause.** Such a node stamps by the later clock, so that nothing expires early. Pins and the log are ordered by their stamps. It also takes tokens for expired by that clock, which is the safe side.

**Fix.** A restore that names no commit is refused while the latest of several stamps is yet to come. And the nodes [compare again at once](wrong-clock-revives-a-revoked-token.md), so the window ends when the third answers.

**What is left.** Once the wrong stamp has come, a restore goes by it again, until that pin expires. The log stays out of order. What was deleted in that window is served by id, and a token that was minted in it works, until the wrong stamp has aged. A creation does not read its ref's pins, so it cannot stamp itself after them.
To refuse every write meanwhile would let one dead node and one wrong clock stop the cluster.

**Test.** `TestARestoreDoesNotGoByAStampThatIsYetToCome`. `TestARestoreUndoesTheLastDeletionOnceAWrongStampHasCome` is expected to fail.
