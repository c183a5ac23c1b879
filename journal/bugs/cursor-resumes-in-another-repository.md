# A cursor resumed in another repository

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** After a restore under the old name, a stream resumed with 200, and never told of the refs that were gone.
- **Cause.** A cursor had only places in the shards' logs.
- **Fix.** From format 4 it ends with its repository's id, and gets 410 in any other.
- **Test.** `TestACursorResumesOnlyInItsOwnRepository`.
- **Cost.** A few bytes in each cursor.
