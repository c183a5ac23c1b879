# A node could not start with a disposable folder mounted

**Found by.** A model testing 065f5527 from outside.

**How it showed.** The upgrade failed to remove `checkouts`, and any start failed to remove `scratch`.

**Cause.** Both removed the folder itself.

**Fix.** They empty it.

**Test.** `TestAFolderThatIsEmptiedStaysWhereItWas`.
