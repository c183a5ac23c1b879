# Open in part: a glob that is a remote's last refspec can miss unlisted branches

**How it showed.** A remote tracked `release` and then `release*`, and the current branch had no upstream there. A fetch
lacked `release-1`, and `--prune` dropped it.

**Cause.** Git sends the same request for two commands, and it was answered as the second.

| Command | Prefixes, as Git 2.39 sends them |
|---|---|
| `git fetch`, of a remote with `-t release -t 'release*'` | the six forms of `refs/heads/release`, `refs/heads/release`, `refs/tags/` |
| `git pull`, in a clone with `--single-branch -b release` | the six forms of `refs/heads/release`, `refs/heads/release`, `refs/tags/` |

**Fix.** Both are now given the listed branches that begin so, from the node's listing. A pull ignores them.

**What is left has no fix.** The two get one answer. If that had the unlisted branches, a pull on `agents/1` would scan every shard and
be sent a ninth of a million numbered agents' branches, against I7. If it failed while a shard was down, so would a `--no-tags` pull of
another shard's branch, which `trunk-shard-down.txtar` forbids. So the glob misses unlisted branches, and while the refs cannot be listed
it misses all. The remedy is to put the glob first, or to end its prefix with a slash.

**Cost.** A pull in a single-branch or shallow clone waits for a refresh from every shard, as one in a full clone does, unless a shard is down.

**Test.** `glob-in-last-place.txtar` in `test/scenarios/testdata`. `glob-in-last-place-unlisted.txtar` is expected to fail.
