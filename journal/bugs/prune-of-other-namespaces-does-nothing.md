# A prune of notes or pull refs did nothing

**Found by** a model testing 065f5527 from outside.

**How it showed.** Past 1,000 refs, `git push --prune` of all of `refs/notes/*` succeeded, and deleted nothing.

**Cause.** Only the branches, the tags and the unlisted prefixes had canaries. Git was shown nothing that the glob matched.

**Fix.** Each namespace that is not shown in full has one. Five usual ones always do. A node finds up to 16 others by a seek, as often as it measures the repository.
So an unusual namespace at first [lacked its canary for 30 s](prune-of-a-new-namespace-does-nothing.md).

**Cost.** About 450 bytes in each such advertisement, and one more call to every shard with each measurement.

**Test.** `TestEveryNamespaceThatIsNotShownInFullHasACanary`.
