# A resumed restore built on a ref log that was lost

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** A pack of the ref log was lost between a restore and its repeat. That said "Restored", and `ref log` and `fsck` failed.

**Cause.** [The earlier fix](resumed-restore-keeps-a-rotten-pack.md) read back what the backup names. The cluster makes the packs of the log itself, and a repeat adds to them.

**Fix.** A repeat has those read back too. If one is lost, an unfinished restore is given up, so that the next begins afresh. The repeat of a finished one fails, and points to `mend`.

**Cost.** The cluster reads all the restored log, in a repeat.

**Test.** `TestARestoreThatIsRunAgainReadsBackTheLog`.
