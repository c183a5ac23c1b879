# A limit: a prune with a narrow glob leaves strangers' unlisted refs

**How it shows.** With `agents/` unlisted, `git push --prune` of `refs/heads/agents/7/*` succeeds, and leaves the branches there that it was not shown. Through the `/~/agents/7/` URL it deletes them.

**Cause.** Neither the glob nor `--prune` is on the wire. If the glob matches nothing that is advertised, Git sends no request.

So only a canary that the glob matches can make it fail. That takes a name for every unshown ref, since a glob may match just one, and an advertisement must stay bounded.
Canaries around each shown ref were [built once](../owners.md). They took 327 KB, and would not help here.

**How it ended.** A push is now shown [all its caller's own refs](../exact-listings.md), so it leaves none of those. It leaves a stranger's, as Git's own server does if `hideRefs` hides them.

**Test.** `every-own-ref.txtar`, and `as-with-hidden-refs.txtar` for a stranger's.
