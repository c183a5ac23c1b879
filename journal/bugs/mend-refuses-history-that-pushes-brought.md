# `mend` refused two versions of a file of over 128 MiB

**Found by** a model testing 065f5527 from outside.

**How it showed.** Each had been pushed whole, but the clone's Git sent the second as a delta. [Many edits](mend-refuses-well-packed-clone.md) were refused too.

**Cause.** Git makes deltas of files up to 512 MiB, and a node applies them up to 128.

**Fix.** Git is given the node's limit. If the clone already stores such a delta, and it is refused, the pack is made again with no delta reused.

**Test.** `TestAClonesPackIsTakenForAMendHoweverWellItIsPacked`.

**Cost.** That second pack is slow to make.
