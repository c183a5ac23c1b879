# A push that failed had replaced changes

**Found by** a model reading the code.

**How it showed.** A push was told that nothing had changed, though it had dropped some old versions.

**Cause.** To replace over 15 changes takes several transactions.

**Fix.** Its outcome is then unknown, and a repeat finishes it.

**Test.** `TestAPushThatFailsAfterReplacingSomeChangesHasAnUnknownOutcome`.
