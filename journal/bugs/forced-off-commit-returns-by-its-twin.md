# Forced off commit returns by its twin

**Found by** a model testing the fixes to the merge queue from outside.

**How it showed.** A change that was built on another branch's copy of a commit waited for main. The commit was forced off main, and the change landed it again.

**Cause.** The queue sought a change's commits on the line that the branch had left by their own ids alone.

**Fix.** It also seeks those that they stand for, which it reads from the index of the change's ref.

**Test.** `TestAChangeBringsBackNoForcedOffCommitAsAnotherBranchsCopy`.

**Cost.** After a force-push, each waiting change's ref and index are read.
