# A canary was advertised as a ref that had a tip

**How it showed.** A check of what clients were shown found a ref at a commit that no one had ever pushed to it.

**Cause.** A canary borrowed the id of some ref that was shown. Git also holds a canary to `--force-with-lease`, so one with an id
was refused by the client as stale, and never gave its push away.

**Fix.** A canary's id is zero, which is what the protocol says of a ref that does not exist. The have lines now come first,
since go-git takes a zero id in the first line for an empty repository.

**Cost.** None.

**Test.** `prune-with-a-lease.txtar` in `test/scenarios/testdata`.
