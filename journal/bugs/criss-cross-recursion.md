# A client chose the depth of the merge queue's recursion

**How it showed.** It was found by listing every cycle of calls. Where a change has several merge bases, the queue
merges those, which may have several in turn.

**Cause.** Only the change's allowance of work bounded that, and it allows for over a hundred thousand levels, whose
stack no budget counts.

**Fix.** The depth is bounded at 4,096. The other recursions that requests reach are bounded by the depth of a tree, of
a chain of deltas or of a line's bases.

**Cost.** A change whose history crosses the branch's over 4,096 times in a row is refused as too costly.

**Test.** `TestTheMergeOfMergeBasesHasABoundOnItsDepth` in `internal/service/mergequeue`.
