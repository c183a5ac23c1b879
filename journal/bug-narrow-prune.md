# Open: a push that prunes by a narrow glob can miss a ref, or delete one unseen

**How it showed.** In a large repository `git push --prune origin 'refs/tags/v1*:refs/tags/v1*'` exits with 0, and
leaves a tag that the push was not shown. And a glob with a suffix, such as `agents/*/fix`, deletes an unlisted ref that
has joined the view since the clone was made.

**Cause.** If a glob matches nothing that is shown, Git sends no request at all. The request for the advertisement is
the same as any push's.

**Fix.** None is complete. A glob can be so narrow that it matches one ref's name and no other name that we could
invent, so only an advertisement with a line for every ref would do, and that is 237 MB at three million.
[Canaries](../docs/design/listings.md#canaries) catch `--mirror` and the globs of whole folders. They miss part of a
folder, the folders beyond the outermost few dozen, a folder below an unlisted prefix with none of the caller's refs,
and a folder that the node has yet to see: one that is seconds old, or all on a shard that has been down since the node
started. A glob with a suffix can be told from a deletion by name only by a canary with that suffix, and a ref's name
has hundreds of ways to be cut in two. `coppice ref restore` undoes such a deletion within the grace period.

**Cost.** None. The remedy is to push to the `/~/PREFIX` URL.

**Test.** `prune-part-of-a-folder.txtar` and `prune-by-a-suffix.txtar` in `test/scenarios/testdata`, which are expected
to fail.
