# A resumed restore built on a pack that had rotted

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** A pack's only copy rotted past its first block, between an interrupted restore and its repeat. That said "Restored", and clones failed.

**Cause.** [The earlier fix](resumed-restore-keeps-lost-packs.md) took one block for proof of an extent.

**Fix.** A new step, `read-back`, reads every block and marks what is lost. The steps that report progress go by those marks.
Each call reads for a few seconds, and returns how far it got. To read all in one call would have outlasted a step's minute, so a large restore could never resume.

**Cost.** The cluster reads all that a repeat builds on, and a batch again whenever that is retried. A node or a command of 065f5527 reads nothing back.

**Test.** `TestARestoreThatIsRunAgainReadsBackEveryBlock`.
