# A purge of trunk dropped innocent changes

- **Found by** a model testing c794797d from outside.
- **How it showed.** A force-push and then a purge dropped every waiting change as a conflict.
- **Cause.** The queue checks changes against the old line's pin in its next round, and the purge had hidden that.
- **Fix.** The purge first does the queue's rounds itself, and goes on if they fail.
- **Test.** `TestAPurgeOfTheBranchDropsOnlyWhatHasItsHistory`, `ref-purge-candidates.txtar`.
- **Cost.** Up to 20 s before anything is hidden, on a branch with an open queue.
