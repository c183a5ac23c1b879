# After a first push with `master`, a branch's event listed trunk's history

**Found by** a model testing from outside.

**How it showed.** `git push --all` sent `master` and a branch on it to a new repository. The branch's event listed all of `master`'s commits as distinct.

**Cause.** Trunk was still `main` during the push, so the deeper branch was made first. Since [an earlier fix](new-branch-event-lists-trunks-commits.md), an event goes by where trunk was at its time, and `master` did not exist yet.

**Fix.** The branch that the push will make trunk is applied first, on a shared line, as `main` is. The order alone would not do, since two refs can be made in one millisecond.

With 300 more branches, 254 events were still wrong. They were sent before the push ended, while the catalog still named `main`. So until trunk is chosen, the sender
goes by the first of `master`, `trunk` and `develop` that exists.

**Cost.** Up to three more reads for an event of a repository that has no trunk yet.

**Test.** `TestABranchListsNothingOfTheTrunkThatTheSamePushChose`.

**Later.** With no usual name among its branches, a long first push's early events still listed the stand-in's history, since the catalog hears of the stand-in only as the push ends.
The push already swaps that branch first. It now names it in a mark on its other updates, and their events go by that. To hold the events back would have had them wait for the catalog.
