# A status on a tag's id vanished

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A failure that was posted to an annotated tag's id got 201, and no read showed it.
- **Cause.** The write went by the id as given, and reads by the commit that it leads to.
- **Fix.** Both go by the commit. Statuses that were misplaced expire within a week.
- **Test.** `TestAStatusOfATagsIDIsItsCommits`.
- **Cost.** None.
