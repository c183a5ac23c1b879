# An author's approval landed her commit beneath another's change

**Found by** a model testing from outside.

**How it showed.** Ann queued a commit, and a colleague stacked a change on it. Ann approved that change, and so landed her own.

**Cause.** Each commit was weighed against the pusher of the change that was being judged.

**Fix.** Pushers [belong to commits](../commits-keep-their-past.md). It costs each admission one read, and a write if it has several commits.

**Test.** `TestNoOneApprovesTheirOwnCommitBeneathAnothersChange`, `TestInRandomStacksOnlyWhatAnotherApprovedLandsAndNoReplacedVersionWaits`.
