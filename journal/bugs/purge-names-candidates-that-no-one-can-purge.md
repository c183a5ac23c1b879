# A purge named candidates that no one could purge

- **Found by** a model testing c794797d from outside.
- **How it showed.** The candidate of an unrelated change in review kept serving a secret that was forced off trunk.
- **Cause.** A force-push was checked against a change's commits, and not against its candidate's base.
- **Fix.** The round takes such candidates away, and the purge drops their pins.
- **Test.** `ref-purge-candidates.txtar`, `TestAPurgeOfTheBranchDropsOnlyWhatHasItsHistory`.
- **Cost.** Those changes are tested again after any force-push.
