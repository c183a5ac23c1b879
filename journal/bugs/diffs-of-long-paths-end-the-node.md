# Diffs of long paths ended a node

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** 64 GETs asked for a commit that added 30,000 files below a path of 3,765 bytes. The node passed 4 GiB.
- **Cause.** Package merge could charge only for work, so the paths, sketches and tables of lines needed no memory permit.
- **Fix.** `merge.Objects` has `Keep` and `Release`, and what is read or derived counts until it is released. See [one-allowance](../one-allowance.md).
- **Test.** `TestEveryRouteAndGitCommandChargesForWhatItMakesOfACommit` with `long-paths` and `many-lines`.
- **Cost.** Large diffs and merges queue for memory permits.
