# A salvage of trunk could make the merge queue forget a change whose pack had survived

**How it showed.** Trunk had once been forced. An early pack of its old line was lost, and so was the index. After a salvage, a commit
that undid a squashed change was taken for no change at all.

**Cause.** A root says which pushed commits the queue made it from. A salvage carried that over from the ref's own line, and not from its bases.

**Fix.** It looks on all the lines at hand.

**Cost.** None.

**Test.** `TestASalvageRemembersWhatHasLandedOnABase` in `internal/service/mergequeue`.
