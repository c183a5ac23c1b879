# An interrupted backup sometimes copied nothing of its first page

**Found by** `TestAnInterruptedBackupResumesAndIsAsNewAsItsLastStart`, which failed in 3 runs of 150 on a busy machine.

**Cause.** The listing hands on a page only if the copier is waiting. If the first page came before the copier had begun to wait, and the next call failed, that run saved nothing. No backup was wrong.

**Fix.** The first page is always handed on. The test, unchanged, then passed in all of 400 runs.
