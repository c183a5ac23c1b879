# An abandoned write undoes a later one

**Found by** a model testing from outside.

**How it showed.** A node woke from a pause, and carried out what its client had given up. An old version replaced its fix, and a purged branch came back.
Behind the shipped HAProxy a pass also replaced a veto, and a purge took a branch that had been pushed since.

**Cause.** Only a timer looked for the client's close, HAProxy did not pass that on, and most commands named no state. A gateway also voided a leader's ticket in the context of the client that had left.

**Fix.** Each write asks `Call.Awaited` before its swap, HAProxy has `option abortonclose`, and `coppice` says which state it means. [The design](../late-requests.md) has the cost.

**Tests.** `TestAWriteWhoseClientHasLeftUndoesNothingLater`, `TestAWriteWhoseCloseNeverArrivesUndoesNothingLater`, `TestAPushWhoseClientLeavesIsCalledOffAtItsPausedLeader`.
