# A writer's `refs/remotes/release/2` swallowed pushes to the protected branch `release/2`

**How it showed.** A model testing the clients found it. The releaser's `git push origin HEAD:release/2` printed success, but moved the writer's ref. The branch
was new, or was not shown to the push. `refs/release/2` and `refs/remotes/release/2/HEAD` did the same.

**Cause.** The rule against [stand-ins](tag-before-protected-branch.md) did not know two of Git's forms, and allowed the third while the branch was absent. It counted on
refusing the branch's creation, but Git never asked for that.

**Fix.** Only an administrator may change a ref of those forms where a rule would protect the branch, whether or not the branch exists.
A second model showed the same with protected tags, and with `heads/X`, which are now covered.

**Cost.** Under a rule that protects every branch, writers have only branches, tags and notes. To give them `refs/pull/`, set a rule for `pull/*` that protects nothing.
[Some forms are left](short-name-takes-another-ref.md).

**Test.** `TestNoWriterMakesARefThatSwallowsPushesToAProtectedBranch` in `internal/service/push`.
