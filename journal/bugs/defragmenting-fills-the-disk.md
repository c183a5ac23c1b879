# A member rewrote its database without room for the copy

**Who found it.** A model that read 065f5527.

**How it showed.** It was only reasoned. The copy could take the last of the disk, and etcd ends the process if any member's write then fails.

**Cause.** Nothing checked for room.

**Fix.** The rewrite is put off, with a warning, until the copy fits beside the members' reserve.

**Cost.** A member on a nearly full disk keeps its free pages for longer.

**Test.** `TestADatabaseIsNotRewrittenWithoutRoomForTheCopy`.
