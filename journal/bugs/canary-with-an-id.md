# A push that pruned under --force-with-lease got past its canaries

**How it showed.** `git push --prune --force-with-lease` deleted a branch although it had not been shown every ref. And a check of what
clients were shown found a ref at a commit that no one had ever pushed to it.

**Cause.** A canary borrowed the id of some ref that was shown. Git holds a canary to the lease too, and the clone has no tracking ref for
it. So Git refused its deletion as stale, never sent it, and sent the others.

**Fix.** A canary's id is zero, which is what the protocol says of a ref that does not exist, and what such a lease expects. The have lines
now come first, since go-git takes a zero id in the first line for an empty repository.

**Cost.** None.

**Test.** `prune-with-a-lease.txtar` in `test/scenarios/testdata`.
