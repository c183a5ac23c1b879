# Two commands that send the same prefixes

**The problem.** Two routine fetches are listed strangers' unlisted refs, because each sends the same request as a glob.

| Routine command | The same request |
|---|---|
| `git fetch origin COMMIT:REF`, with recent Git | `git ls-remote --tags`, or a fetch of `refs/tags/*` with `--no-tags` |
| A fetch whose upstream is `agents/1`, once that is deleted or in a single-branch clone | A fetch whose last refspec is `agents/1*` |

| Option | Outcome |
|---|---|
| Answer `refs/tags/` alone with the listed tags and the caller's own | Built and undone. A sync with `--no-tags --prune` exited 0, and deleted all three unlisted tags of its copy. |
| Take the last prefix for an upstream if the caller has pushed or fetched that name | Built and undone. After one fetch of `agents/job`, a pruning fetch of `agents/job*` deleted over 70 of 201 tracking refs, and failed from then on. |
| Answer both in full, as before | Chosen at first. |

We had guessed that nobody uses one prefix both as a name and as a glob, and that a canary makes a short listing safe. But Git prunes before it asks for the canary.

So both bugs stayed open for a release.

We later compared whole requests, for a deleted upstream and for the glob. They are the same byte for byte, with Git 2.39 and with 2.56.

## How it ended

One command of each pair must give way, so [the rule for listings](exact-listings.md) now decides which.

**Tags.** `refs/tags/` alone is answered as `refs/heads/` is: with the listed refs, the caller's own, and those that it has named. That is what the guide always said.
The cost is the one above: `git fetch --no-tags --prune origin 'refs/tags/*:refs/tags/*'` drops strangers' unlisted tags from its copy, as Git's own server does with `hideRefs`.
Such a sync needs the URL `/~/refs/tags/`. Without `--no-tags` Git sends the prefix twice, and gets every tag as before. The other choice had each CI job's fetch scan every unlisted tag.

**Upstreams.** The last prefix passes for an upstream only if the caller has used that very name, and over 1,000 refs begin with it. A first form gave way at 128, which would have
repeated the failure above. So a narrow glob stays whole, and a pull is listed 1,000 strangers' refs at most. A wider glob of a name that its caller has used must come first among the refspecs.

**Tests.** `TestUnlistedTagsAreListedWhenAskedFor`, `TestAnUpstreamBringsNoCrowdOfStrangersBranches` and `TestAGlobIsCompleteThoughItsCallerHasUsedItsPrefixAsAName`.
