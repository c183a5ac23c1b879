# To push a fresh bare clone back with --mirror deleted unlisted branches

**How it showed.** `git clone --bare` and then `git push --mirror`, which on stock Git does nothing, deleted branches
that had left the caller's view, or had joined it since the clone.

**Cause.** Git deletes what a push is shown and the clone lacks. Under an unlisted prefix the two listings differ, and
no option of the push is on the wire.

**Fix.** An advertisement has [canaries](../../docs/design/listings.md#canaries) wherever there is an unlisted ref. A push
that asks to delete one has all its deletions refused, and is told to fetch from the `/~` URL first.

**Cost.** `--mirror` and `--prune` need a `/~` URL once a ref that they cover is unlisted. No ref may end in
`/NOT_ALL_REFS_ARE_SHOWN`.

**Test.** `test/scenarios/testdata/mirror-push.txtar`.

**Found by** the review of bd82da2.
