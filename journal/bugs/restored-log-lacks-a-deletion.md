# A restored log lacked a deletion from during the backup

**Found by** a model testing 065f5527 from outside.

**How it showed.** One log ended with a creation though its branch was gone, and another had two creations in a row.

**Cause.** A log was cut at the backup's start unless the saved ref's tail continued an earlier one.

**Fix.** A saved ref's log always goes on to the start of its tail, and any other's to its last deletion.

**Test.** `TestARestoredLogEndsAsItsRefDoesThoughThatWasDeletedDuringTheBackup`.

**Cost.** A restore reads the saved log twice.
