# A zip ended a node

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A read token asked for a zip of 100,000 files with a prefix of 65,000 bytes, or for four zips of 400,000 long paths. The node passed 4 GiB.
- **Cause.** A zip's writer keeps every name for its directory, and nothing was charged for that.
- **Fix.** Each member is charged before it is added. A prefix may have 4,096 bytes. See [one-allowance](../one-allowance.md).
- **Test.** `TestEveryRouteAndGitCommandChargesForWhatItMakesOfACommit` with `long-paths` and `many-names`.
- **Cost.** A zip of over about 7,000 files takes a memory permit, and one of over about 1.5 million is refused.
