# Pause makes a change too costly

**Found by** a model testing 065f5527 from outside.

**How it showed.** A change was refused as too costly to merge, because its node was paused for 21 s.

**Cause.** A timer's end was reported as a spent budget.

**Fix.** Only counted work makes a change too costly. The timer gives a refusal that says to try again, and drops no waiting change. A round lands before it merges.

**Test.** `TestAMergeThatRunsOutOfTimeIsToBeTriedAgain`.

**Cost.** The merge of a waiting change may take as long as its round, which is five minutes.
