# A mirror undoes a rewind to the agreed tip

**Found by** a model testing from outside.

**How it showed.** Between two rounds, a commit was pushed to both servers and forced off here. The next round put it back.

**Cause.** `readRecords` takes a ref that is at the agreed tip for unmoved, and skips its log.

**Fix.** It reads the log whenever a person moved the ref last, and goes by [one rule](../mirror-agreements.md#a-fast-forward-may-undo-a-rewind).

**Cost.** The branch is held, and not forced out. With no log, nothing shows that it ever left the agreed tip.

**Test.** `mirror-spares-a-rewind.txtar`.
