# Two commands that send the same prefixes

**The problem.** Two routine fetches are listed strangers' unlisted refs, because each sends the same request as a glob.

| Routine command | The same request | Script |
|---|---|---|
| `git fetch origin COMMIT:REF`, with recent Git | `git ls-remote --tags`, or a fetch of `refs/tags/*` with `--no-tags` | [tags](../test/bugs/fetch-by-id-brings-unlisted-tags.sh) |
| A fetch whose upstream is `agents/1`, once that is deleted or in a single-branch clone | A fetch whose last refspec is `agents/1*` | [upstream](../test/bugs/upstream-lists-strangers-branches.sh) |

| Option | Outcome |
|---|---|
| Answer `refs/tags/` alone with the listed tags and the caller's own | Built and undone. A sync with `--no-tags --prune` exited 0, and deleted all three unlisted tags of its copy. |
| Take the last prefix for an upstream if the caller has pushed or fetched that name | Built and undone. After one fetch of `agents/job`, a pruning fetch of `agents/job*` deleted over 70 of 201 tracking refs, and failed from then on. |
| Answer both in full, as before | Chosen. |

We had guessed that nobody uses one prefix both as a name and as a glob, and that a canary makes a short listing safe. But Git prunes before it asks for the canary.

So both bugs stay open. They bring too much, which is better than deleting refs that exist.
`TestUnlistedTagsAreListedWhenAskedFor` and `TestAGlobIsCompleteThoughItsCallerHasUsedItsPrefixAsAName` fail with the first two options.

We later compared whole requests, for a deleted upstream and for the glob. They are the same byte for byte, with Git 2.39 and with 2.56.
