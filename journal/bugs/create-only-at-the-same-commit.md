# `-o create-only` succeeds on a branch that is at the same commit

**Found by** a model testing 065f5527 from outside.

**How it shows.** Two users claim one name with the same commit. The second is told "Everything up-to-date", and Git exits with 0.

**Cause.** Git sees in the advertisement that the branch is as asked, and sends neither the update nor its options.

**How it ended.** Through Git it is a limit of any server. Git's own does the same, even with a lease on the ref's absence, and never runs its hook.
Claim a name with a commit of your own, or look for `*` in the output of `--porcelain`.

`coppice ref set` also exited 0 for a second creator, and there the server is asked. It now answers 409. Only the creator's own repeat succeeds, since after a lost answer that must be
harmless. Callers who share a token and a user name cannot be told from a repeat: they are told that nothing was changed.

**Test.** `create-only-at-the-same-commit.txtar` runs the same claims against both servers. `ref-unchanged.txtar` has the second creator.
