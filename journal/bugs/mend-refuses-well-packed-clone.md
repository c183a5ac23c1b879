# `mend` refused a whole clone as a bomb

**Found by** a model testing 065f5527 from outside.

**How it showed.** Four pushes had brought 200 edits of one large file. Sent as one pack, they were refused for expanding too far.

**Cause.** A pack for a mend was exempt from a push's bounds on bytes and objects, but not from that on expansion.

**Fix.** It is exempt from that too. The bound on one object stays.

**Test.** `TestAClonesPackIsTakenForAMendHoweverWellItIsPacked`.

**Cost.** An administrator can have a node inflate any amount.
