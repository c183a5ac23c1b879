# A new branch's event lacked its commits

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A branch that landed before its event was sent had `commits: []`.
- **Cause.** It was compared with trunk at the time of delivery.
- **Fix.** The event keeps the bases that its ref's line had. A commit counts as trunk's only if it is within those. Trunk's position alone would not do, since trunk may itself borrow its history.
- **Test.** `TestAPushSaysTheSameOnceTrunkHasTakenItsCommits`.
- **Cost.** About 15 bytes more for each event, in a field that older nodes ignore.
