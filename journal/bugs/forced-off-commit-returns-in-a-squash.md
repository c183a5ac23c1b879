# A forced-off commit came back in another branch's squash

**Found by** reading the fix for squashes that are forced off.

**How it showed.** A waiting change had another branch's squash of two commits. The first of those was forced off main, and the change landed its edit again.

**Cause.** The queue sought a change's commits in the squashes that were forced off, and never the other way round.

**Fix.** It looks both ways. Two squashes overlap if one has the other's subject, and would be changed by undoing the other's edit.

**Cost.** After a force-push, a round reads the message of every commit that went. Over 32 MiB of those drop every waiting change. So may a shared subject, if the edits conflict.

**Test.** `TestAChangeBringsBackNoForcedOffCommitInAnotherBranchsSquash`.
