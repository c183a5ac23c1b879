# A change stayed dropped though a plain push had brought its commit

**Found by** reading the queue's rounds.

**How it showed.** `queue wait` failed for a commit that the branch had.

**Cause.** Nothing looks at an outcome again, and a plain push writes no record of the queue.

**Fix.** Whoever asks for a dropped change by its commit has the branch searched for it. To have each push search the outcomes would cost every push a read for each commit.

**Cost.** A read of the branch for each such request. Webhooks tell what the queue did, and so still have the drop.

**Test.** `dropped-change-comes-by-a-push.txtar`.
