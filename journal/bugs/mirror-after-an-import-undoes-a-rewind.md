# A mirror that follows an import undoes a rewind

**Found by** a model testing from outside.

**How it showed.** After an import, a branch was forced back on one side, and gained a commit on the other. The first round put the dropped commit back, in either direction.

**Cause.** An import makes no agreement, and without one `wentBack` sees no rewind. A restore and a new address also leave none, which was not tried.

**Fix.** [One rule](../mirror-agreements.md#a-fast-forward-may-undo-a-rewind) holds a branch that would get a commit which was dropped here. Outward, the import's tip stands for the agreed one.

**Cost.** A branch with no agreement, to which a person has pushed, is held once its log has a gap.

**Test.** `mirror-spares-a-rewind.txtar`.
