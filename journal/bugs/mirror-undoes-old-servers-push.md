# A mirror sent one change out again and again

**How it showed.** A model testing 065f5527 from outside found it. A deletion, a force-push or a push went out. When the old server then put the ref back, the next round undid that.

**Cause.** Nothing recorded that a change had gone out. Any entry of the ref's log that had left the tip there counted as work still to send.

**Fix.** The cluster keeps each ref's [agreed tip](../mirror-agreements.md), and only a side that has left it has moved.

**Cost.** See that entry. It needs format 4.

**Test.** `mirror-sends-a-change-once.txtar`.
