# A slow reader kept dropped history, and was sent it, for up to 24 grace periods

**How it showed.** A client began to fetch a branch and stalled. The branch was deleted, as one does to be rid of a secret. Two
grace periods later its packs were still stored, and the client was sent them.

**Cause.** A [read lease](slow-clone-fails-after-compaction.md) held every pack that its reader had opened, whatever became of the ref.

**Fix.** A lease holds only packs that compaction has replaced. It names their line, and a worker disregards it a grace
period after that line has lost its ref.

**Cost.** A mirror that outlasts the grace period fails again if one of its refs is deleted or force-pushed early on. No fix
can both send it that history and stop giving the history out. A worker reads the record of each line with leased pins.

**Test.** `TestASlowReaderKeepsNoDroppedHistory` in `internal/maintain`.
