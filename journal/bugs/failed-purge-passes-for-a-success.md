# A purge that fails late passes for a success

**Found by** a model reading the code.

**How it showed.** If a purge failed after 15 s, the command said "Purged" and exited 0, with the failure as a doubt about holders. The queue's deleted refs might still have had the history. No release has it.

**Cause.** [The blanks that keep a client waiting](purge-is-always-unsure-in-a-large-repository.md) send the status first.

**Fix.** The answer then breaks off, which any client takes for a failure. The command says to run it again, and only the node's log has the reason.

**Test.** `TestAPurgeThatFailsAfterItsFirstBlankIsNoSuccess`.
