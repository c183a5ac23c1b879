# The image could not land a change of over 1 MiB

**Found by.** A model testing 065f5527 from outside.

**How it showed.** The push got "the server failed", for want of `/tmp`.

**Cause.** The queue let a pack spill into the system's folder.

**Fix.** It uses the node's `scratch`.

**Test.** `TestALargeChangeNeedsNoFolderOfTheSystems`.
