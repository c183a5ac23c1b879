# An author approves a commit that she queued before the rule

**Found by** a model testing from outside.

**How it showed.** Ann's commit landed beneath Bob's change with no approval but hers. She had queued it for another branch before the repository's first rule of approval, or had withdrawn it under release 0.5.

**Cause.** `keepsQueuers` writes no note until some rule excludes pushers, and release 0.5 writes none. Rounds fill in only those of changes that wait untraced.

**Fix.** Every checked queue writes the notes, whatever the rules, and [does not need every shard for that](approval-elsewhere-makes-a-queue-need-every-shard.md).
The scan that expires outcomes notes the pushers of those that 0.5 saved. It runs when a shard's worker starts, and every ten minutes. Release 0.5 kept only the tip of a change that ended, so the commits beneath one stay unknown.

**Cost.** An admission reads and writes a note for each new commit, also in a repository with no approvals.

**Test.** `TestNoOneApprovesTheirOwnCommitBeneathAnothersChange` and `TestWhoeverHadAChangeEndUnderAnEarlierReleaseCannotApproveIt`.
