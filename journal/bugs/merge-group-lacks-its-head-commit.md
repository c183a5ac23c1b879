# A merge group lacked its head commit

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** `merge_group` had four of the five fields that GitHub's has.
- **Cause.** Only pushes were described at delivery.
- **Fix.** The candidate is described as a push's commits are. If it is gone, `head_commit` has only its id, and the event is `truncated`.
- **Test.** `TestAMergeGroupDescribesItsCandidate`.
- **Cost.** One read of a commit for each event, which waits for up to ten minutes if that read fails.
