# A writer's branch was what `git clone --branch` gave in place of a protected tag

**How it showed.** A plain writer made the branch `v1.0` beside the protected tag `v1.0`.

**Cause.** Only protected branches were guarded against namesakes.

**Fix.** [The same rule](tag-before-protected-branch.md) guards protected tags.

**Cost.** The creation of a protected tag reads three records, and that of a branch whose name a tag's rule matches reads two.

**Test.** `namesake-of-a-tag.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
