# A limit: a glob that is a remote's last refspec can miss unlisted branches

**How it showed.** A remote tracked `release` and then `release*`, and the current branch had no upstream there. A fetch
lacked `release-1`, and `--prune` dropped it.

**Cause.** Git sends the same request for two commands, and it was answered as the second.

| Command | Prefixes, as Git 2.39 sends them |
|---|---|
| `git fetch`, of a remote with `-t release -t 'release*'` | the six forms of `refs/heads/release`, `refs/heads/release`, `refs/tags/` |
| `git pull`, in a clone with `--single-branch -b release` | the six forms of `refs/heads/release`, `refs/heads/release`, `refs/tags/` |

**Fix.** Both are now given the branches that begin so, which a pull ignores. The listed ones come from the node's listing. If any may be unlisted,
a cluster of up to 16 shards is scanned for up to 128. A pull must not need every shard, nor cost more with more branches (I7), so in any
other case the answer has a canary. The pull ignores that too. The glob's fetch asks for it, and is refused with the remedy.

**What is left has no fix.** A canary needs a name that the glob matches, and that the routine command does not.

| Command | Routine command that sends the same | Why no canary will do |
|---|---|---|
| A fetch of `refs/heads/*` and then `release*` | `git pull` on `release`, in a full clone | The pull matches every name that the glob does, and both then want the same ids. |
| A fetch of `release` and then `release*-rc`, where the refs cannot all be listed | The pull in the first table | The suffix is not sent, and no name ends with every suffix. |

So in the first row, to list the unlisted refs would make a plain pull on `agents/1` fetch a ninth of a million numbered agents' branches, and to
fail would refuse that pull. The remedy is to put the glob first, or to end its prefix with a slash.

**Cost.** A pull in a single-branch or shallow clone waits for a refresh from every shard, as one in a full clone does, unless a shard is down. For an
unlisted branch it waits for a scan of up to 16 shards instead. With `--prune`, Git drops the tracking refs that it was not shown before it is refused.

**Test.** `glob-in-last-place.txtar`, `glob-in-last-place-unlisted.txtar` and `trunk-shard-down.txtar` in `test/scenarios/testdata`, and
`TestAGlobInLastPlaceIsShownEveryUnlistedRefOrACanary` in `internal/service/advertise`. `as-with-hidden-refs.txtar` has what is left, which is the same on Git's own server.
