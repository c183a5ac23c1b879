# A push of a million commits was refused for memory

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** The push had a quarter of the objects that are allowed, and was told that it needs over 448 MiB.
- **Cause.** A plan kept about 512 bytes for each commit.
- **Fix, in part.** The notes of a new pack wait on disk. With 150,000 commits the live heap at the end of encoding fell by 107 bytes for each, in one run, and the charge
  fell by 80. A push to a branch also made a hint for every commit, uncharged. It now hints at its last 16,384.
- **What remains.** A push of over 1,080,000 commits is still refused, and told to go in parts. So is one of the most objects, if over 5% are commits.
  To keep the promise, a commit must take 112 bytes, so the graph, the table of known objects and the pack's index must all move to disk.
  A higher bound would let one push take most of a small node's allowance.
- **Cost.** A fetch by id of an early commit of such a push may wait for the indexer.
- **Test.** `TestTheNotesOfManyRootsWaitOnDisk` and `TestALongPushHintsOnlyAtItsLastCommitsAndAllAreFound`. `test/bugs` has a script for the rest.
