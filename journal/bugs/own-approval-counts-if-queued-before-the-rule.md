# An author approves a commit that she queued before the rule

**Found by** a model testing from outside.

**How it showed.** Ann's commit landed beneath Bob's change with no approval but hers. She had queued it for another branch before the repository's first rule of approval, or had withdrawn it under release 0.5.

**Cause.** `keepsQueuers` writes no note until some rule excludes pushers, and release 0.5 writes none. Rounds fill in only those of changes that wait untraced.

**Open.** Notes for every branch with checks would make [every queue need every shard](approval-elsewhere-makes-a-queue-need-every-shard.md). Not tried: have `Trace` read the pasts of the other checked branches.

**Test.** [A script](../../test/bugs/own-approval-counts-if-queued-before-the-rule.sh), which is expected to fail.
