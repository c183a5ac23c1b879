# An author approves a commit that she has queued as a tip

**Found by** a model testing from outside.

**How it showed.** Ann's commit landed beneath Bob's change with no approval but hers. She had queued it as a tip for another branch, or had queued it after Bob and withdrawn it at once. Release 0.5 has it too.

**Cause.** Pushers are kept for each branch, while statuses count on all. A later pusher reaches an upper change only by `SharePushers`, which sees only what waits when a round runs.

**Fix.** A commit's pushers are also kept for the whole repository, in the slot of its statuses. They are written before a push is answered, and read with each approval.
In a repository that has approvals, that costs an admission one write for each new commit, and needs those commits' shards to be up.

**Test.** `TestNoOneApprovesTheirOwnCommitBeneathAnothersChange`, and the property of random stacks.
