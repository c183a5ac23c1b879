# A backup, restore or mend ended if its first call met a paused node behind a balancer

- **Found by** reading the fix for silent nodes.
- **How it showed.** Only in a test. The command failed, where after any later call it would have tried again.
- **Cause.** The first call is not repeated unless something has answered, so that a wrong URL fails at once. An answer to the health check that follows a silence did not count.
- **Fix.** It counts. That costs nothing, and the call was already safe to repeat.
- **Test.** `TestAFirstCallIsRepeatedOnlyIfSomethingAnswersAtItsURL`.
