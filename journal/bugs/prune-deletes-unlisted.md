# A push that pruned by a narrow glob deleted a stranger's unlisted branch

**How it showed.** `git push --prune URL 'refs/heads/agents/job-*:refs/heads/agents/job-*'`, from a fresh bare clone,
deleted a branch that had joined the caller's view since the clone. The repository had three refs.

**Cause.** As [with `--mirror`](mirror-push-deletes-unlisted.md), but the glob matched no folder's canary.

**Fix.** Each unlisted ref that a push is shown has a canary of its own, `NAME/NOT_ALL_REFS_ARE_SHOWN`, which every
glob matches that ends in `*` and matches the ref. [A glob with a suffix](narrow-prune.md) needed a longer name.

**Cost.** An unlisted ref takes two lines of an advertisement. The bound is the same, so a push is shown all 128 refs of
a full view only if their names have under 100 bytes on average.

**Test.** `test/scenarios/testdata/prune-beside-unlisted-refs.txtar`.
