# Commit lands twice by another branchs copy

**Found by** a model testing 065f5527 from outside.

**How it showed.** A commit landed on two branches, as a copy on each. When work on one was sent to the other, it landed there again, and undid its revert. The finder's script was lost, so this was reproduced from its description.

**Cause.** The queue looked for a pushed commit by its own id. Neither copy stands for the other.

**Fix.** A copy whose original has landed is a *twin*. A rebase leaves it out, and a merge or squash counts its edit in the bare tree. It cannot simply count as landed, since what lies behind it would then be lost. Nor does every commit that it stands for count: some were only left out beside it.

**Test.** `TestAnotherBranchsCopyOfALandedCommitDoesNotUndoItsRevert`. `TestACopyLandsThoughACommitThatWasLeftOutBesideItHasLanded` guards the other side.

**Cost.** One search for each commit that a pushed copy stands for. A copy of a copy is not known for a twin if a rename has changed its paths.
