# A slow clone fails if its packs are compacted and their nodes then removed (open)

**Who found it.** A model testing 0.5 from outside.

**How it showed.** A slow clone of twelve branches began, and further pushes had their packs compacted. The three nodes that held the old packs were then removed,
each while the cluster was healthy. The clone failed with "pack no longer exists", in two runs of two. With the removals alone it succeeded. No history was lost.

**Cause.** A reader's lease keeps the pin of the packs that compaction replaced. But `refdb.Holdings` leaves such pins out of the census, so no repair copies their packs, and no drain waits for them.

**A lead.** Have a drain wait while a lease keeps a pin whose last copies are on leaving nodes, or count leased pins as needed.

**Test.** [A script](../../test/bugs/slow-clone-fails-when-compacted-and-drained.sh) shows it.
