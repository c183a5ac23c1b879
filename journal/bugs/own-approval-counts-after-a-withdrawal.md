# An author approves a commit that she has queued as a tip

**Found by** a model testing from outside.

**How it showed.** Ann's commit landed beneath Bob's change with no approval but hers. She had queued it as a tip for another branch, or had queued it after Bob and withdrawn it at once. Release 0.5 has it too.

**Cause.** Pushers are kept for each branch, while statuses count on all. A later pusher reaches an upper change only by `SharePushers`, which sees only what waits when a round runs.

**Still open.** No fix has been tried. Keep a commit's pushers beside its statuses, and write them at admission.

**Test.** [The script](../../test/bugs/own-approval-counts-after-a-withdrawal.sh).
