# Open: a glob that is a remote's last refspec can match one branch only

**How it showed.** A remote tracks `release` and then `release*`, and the current branch has no upstream there. A fetch
lacks `release-1`, and `--prune` drops it.

**Cause.** `git pull` on the branch `release` sends the same prefixes, in the same order: the name's forms, and then the
upstream. Beside `refs/heads/*` the same goes for the unlisted refs that the glob matches.

**Fix.** None without refusing ordinary work. To answer that place in full makes every pull of a single-branch or
shallow clone need every shard, which `trunk-shard-down.txtar` forbids. It would also give a pull on `agents/7` all of
`agents/7*`.

**Cost.** None. The remedy is to put the glob first, or to end its prefix with a slash.

**Test.** `test/scenarios/testdata/glob-in-last-place.txtar`, which is expected to fail.
