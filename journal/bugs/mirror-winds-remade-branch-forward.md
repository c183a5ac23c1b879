# A mirror wound a remade branch forward

**How it showed.** A model testing 065f5527 from outside found it. A branch was deleted here and pushed again one commit shorter. The mirror put that commit back.

**Cause.** Its walk of the log ended at the creation, just short of the deletion.

**Fix.** The cluster keeps each ref's [agreed tip](../mirror-agreements.md), and only a side that has left it has moved. That outlives the ref's deletion on one side.

**Cost.** None beyond that entry's.

**Test.** `mirror-sends-a-change-once.txtar`.
