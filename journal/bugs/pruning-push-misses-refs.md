# A push with --prune or --mirror succeeded, and left the ref that it was to delete

**How it showed.** Among over 1,000 refs, or while a shard was down, Git said "Everything up-to-date" and the ref
stayed.

**Cause.** The push was not shown the ref, so Git sent no command for it.

**Fix.** Such an advertisement has [canaries](../../docs/design/listings.md#canaries), which make the push fail with
advice. A partial listing of the ref store now says that it came back short. Two canaries, for all branches and all
tags, missed a glob such as `refs/heads/stale/*`, so each folder that the node knows has one. [Narrower
globs](narrow-prune.md) remain.

**Cost.** Among over 1,000 refs a pruning push always needs a `/~` URL. An advertisement grows by about 80 bytes for
each folder, up to 6 KiB. A node that serves pushes to a large repository refreshes its listing about once a second, and
a quiet node's push waits for that trip.

**Test.** `prune-among-many-refs.txtar` and `prune-with-a-shard-down.txtar` in `test/scenarios/testdata`, and
`TestEachFolderThatAPushMayNotSeeInFullHasACanary` in `internal/service/advertise`.

**Found by** the review of bd82da2.
