# After a restart, a push that pruned a whole folder left its refs

**How it showed.** After a power cut, with some shards back and others not, `git push --prune origin
'refs/heads/stale/*:refs/heads/stale/*'` exited with 0, and left four old branches.

**Cause.** All the folder's refs were on shards that were down. Its [canary](../../docs/design/listings.md#canaries) comes from a
node's survey, which was only in memory, and none can be taken while a shard is down.

**Fix.** A node whose survey finds a new folder leaves its folders in the index. A node that has no survey, or that sees a shard
down, adds those to its own. [Narrower globs](narrow-prune.md) remain, and so do folders that no node has noted, or whose note
cannot be read. At first a node chose among all the notes by name, so a few dozen folders that had been emptied could crowd out a live one.
It now takes the latest.

**Cost.** On several shards, a write of the index in the background when a survey finds a new folder. While a shard is down, a
node reads that once a second for each repository, and a quiet node's push waits up to 750 ms for it.

**Test.** `TestANodeThatStartsDuringAnOutageKnowsTheFoldersOnTheLostShard` and the one after it, in `internal/service/advertise`.
