# Clean rebase called a conflict

**Found by** a model testing 065f5527 from outside.

**How it showed.** A change that Git rebases cleanly was called a conflict, if it had a merge commit and the branch had picked part of it.

**Cause.** To see that a rebase loses nothing, the queue compares it with a merge of the whole change. That cannot leave out a patch that was taken, and its conflict was passed on.

**Fix.** If the whole merge conflicts, each merge commit is made again. The rebase lands if each gives the same tree.

**Test.** `TestARebaseThatLeavesOutATakenPatchIsRefusedOnlyIfAMergeDidSomething`.

**Cost.** One more merge for each merge commit, where the change used to be refused.
