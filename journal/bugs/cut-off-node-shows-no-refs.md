# A node that was cut off showed a push no refs, and `--prune` succeeded

**How it showed.** Under faults, `git push --prune` of a new folder went to a node that had been isolated for four seconds. It
exited with 0, and left the branches that it was to delete.

**Cause.** The advertisement left out every shard, and the node had never seen that folder, so it had no
[canary](pruning-push-misses-refs.md).

**Fix.** If every shard is down, the advertisement waits for trunk's, and fails if that does not come back. With only some shards
down, [such a folder can still be missed](narrow-prune.md).

**Cost.** None: such a push could have changed nothing.

**Test.** `TestANodeThatReachesNoShardShowsAPushNothing` in `internal/service/advertise`.
