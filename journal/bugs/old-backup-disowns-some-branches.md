# An old backup took a credential's branches from it again

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** A backup was made before `upgrade finish`, and restored after it. A credential whose name has a colon owned none of its branches in the copy.

**Cause.** Only the upgrade mended owners whose names had been cut, and a restore wrote them as they were saved.

**Fix.** A restore runs the same code, a page of refs at a time, once its credentials are back.

**Cost.** A new step, `mend-owners`. It reads no ref unless some credential's name has a colon.

**Test.** `TestARestoreMendsTheOwnersWhoseNamesWereCutAtAColon`.
