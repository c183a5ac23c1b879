# A mirror that follows an import undoes a rewind

**Found by** a model testing from outside.

**How it showed.** After an import, a branch was forced back on one side, and gained a commit on the other. The first round put the dropped commit back, in either direction.

**Cause.** An import makes no agreement, and without one `wentBack` sees no rewind. A restore and a new address also leave none, which was not tried.

**Still open.** No fix has been tried. With no agreement, take the import's entry in the ref log for the agreed tip.

**Test.** [The script](../../test/bugs/mirror-after-an-import-undoes-a-rewind.sh).
