# The cache of pack entries made its file under its lock

**Who found it.** A model reading the code.

**How it showed.** In a test, while one request waited for the disk to make the file, every look-up waited too, though a miss needs no disk.

**Cause.** The first entry made the file, under the lock that guards the cache's map.

**Fix.** The file is made with the cache, when the node starts. If that fails, one request at a time tries again, and the others go on without the cache.
A request that itself reads or writes a hung disk is [ended by the gateway](hung-disk-holds-its-nodes-requests.md).

**Cost.** One empty, nameless file on a node that never fills the cache.

**Test.** `TestNoOneElseWaitsForAFileThatIsBeingMade`.
