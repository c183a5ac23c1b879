# `backups verify` stopped at a file that the bucket could not read, and did not name it

**Found by** a model testing 065f5527 from outside.

**How it showed.** It and `restore` said only "unexpected EOF".

**Cause.** Only a missing or altered file was named.

**Fix.** Every failed read names its file. `verify` goes on for as long as the place can be listed. Such a file is not taken for damage elsewhere, since the cause may be an outage.

**Test.** `TestAFileThatCannotBeReadIsNamed`.

**Cost.** A few listings for each such file.
