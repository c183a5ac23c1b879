# A replacement was told to wait for a removal that needed it

**Found by.** A model testing 065f5527 from outside.

**How it showed.** In a cluster of three, a new machine with a dead one's address was told to have that removed first, which never ended.

**Cause.** The advice did not ask whether there was a spare.

**Fix.** It goes by `requireSpares`, as a removal does. `status` names `--cancel` for a leaving node that nothing can replace.

**Test.** `TestASuccessorIsToldToWaitForARemovalOnlyIfThatCanEnd`.
