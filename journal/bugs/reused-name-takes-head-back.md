# A reused name took HEAD back

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** A new topic had the name of a deleted stand-in, and clones checked it out in place of the successor.

**Cause.** Any branch of that name counted as a restore.

**Fix.** The index notes the tip at which a stand-in was deleted. Only a branch that is created at that tip gets its place back. With no restore at all, one mistaken deletion would have moved `HEAD` until an administrator came.

**Cost.** A read of the index when such a name is reused. If the note cannot be read, the successor stays.

**Test.** `first-push-names-trunk.txtar`.
