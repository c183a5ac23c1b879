# Restored repository refuses a known ci token

**Found by** a model testing 065f5527 from outside.

**How it showed.** A CI token that was in use got 404 for a restored repository.

**Cause.** Caches and SSH connections kept a copy of the record's repositories.

**Fix.** Those are read from the present record.

**Test.** `TestATokenInUseOpensWhatARestoreAddsToItsRecord`.

**Cost.** One lookup in memory.
