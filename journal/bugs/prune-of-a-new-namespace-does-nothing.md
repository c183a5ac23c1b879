# A prune of a new namespace did nothing

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** Past 1,000 refs, `git push --prune` of `refs/deploy/*` succeeded and deleted nothing, if that namespace was under 30 s old.

**Cause.** Each node [looked for unusual namespaces](prune-of-other-namespaces-does-nothing.md) only so often. To look for each push would ask every shard, and a note in the index would be read by every push.

**Fix.** The push that begins a namespace adds it to the catalog, which every node watches. That keeps a repository's first 16. The periodic search stays, for namespaces
that an older node began or dropped, or that were begun while the catalog was away. So the format is the same.

**Cost.** Such a push waits up to 750 ms for the catalog. A namespace that has been emptied keeps its canary.

**Test.** `TestANewNamespaceHasACanaryAtOnceOnEveryNode`.
