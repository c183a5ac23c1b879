# After a first push with `master`, a branch's event listed trunk's history

**Found by** a model testing from outside.

**How it showed.** `git push --all` sent `master` and a branch on it to a new repository. The branch's event listed all of `master`'s commits as distinct.

**Cause.** Trunk was still `main` during the push, so the deeper branch was made first. Since [an earlier fix](new-branch-event-lists-trunks-commits.md), an event goes by where trunk was at its time, and `master` did not exist yet.

**Fix.** The branch that the push will make trunk is applied first, on a shared line, as `main` is. The order alone would not do, since two refs can be made in one millisecond.

**Cost.** None.

**Test.** `TestABranchListsNothingOfTheTrunkThatTheSamePushChose`.
