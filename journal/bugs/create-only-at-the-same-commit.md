# Open: `-o create-only` succeeds on a branch that is at the same commit

**Found by** a model testing 065f5527 from outside.

**How it shows.** Two users claim one name with the same commit. The second is told "Everything up-to-date", and Git exits with 0.

**Cause.** Git sees in the advertisement that the branch is as asked, and sends neither the update nor its options.

**Fix.** None is possible for a ref that is shown. The request for the advertisement is that of any push, so to hide the ref would break every lease and deletion.
Claim a name with a commit of your own, or look for `*` in the output of `--porcelain`.

**Test.** `create-only-at-the-same-commit.txtar`, which is expected to fail.
