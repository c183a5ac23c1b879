# A push of a million commits was refused for memory

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** The push had a quarter of the objects that are allowed, and was told that it needs over 448 MiB.
- **Cause.** A plan kept about 512 bytes for each commit.
- **Fix, in part.** The notes of a new pack wait on disk. With 150,000 commits the live heap at the end of encoding fell by 107 bytes for each, in one run, and the charge
  fell by 80. A push to a branch also made a hint for every commit, uncharged. It now hints at its last 16,384.
- **Second fix.** That left a limit of 1,080,000 commits. The limit on objects bounds a plan already, so the plan no longer counts against the request's 448 MiB. One request of a node at a time may pass that figure,
  and the node's allowance, which did not exist when a higher bound was first turned down, keeps the sum within its memory. A push of two million commits is taken.
- **What remains.** A node of 4 GiB can give one credential 1,494 MiB. By the charges, that is 2.8 million commits alone, or the most objects if two fifths are commits. More is refused at once, and told to go in parts.
  A node of 8 GiB takes any mix. For a small node to do so, the graph, the table of known objects and the pack's index must all move to disk.
- **Cost.** A fetch by id of an early commit of such a push may wait for the indexer. While a push passes 448 MiB, other large requests of its node may be told to try again.
- **Test.** `TestTheNotesOfManyRootsWaitOnDisk` and `TestALongPushHintsOnlyAtItsLastCommitsAndAllAreFound`.
  For the second fix, `TestThePlanOfAPushDoesNotCountAgainstItsMemory` and `TestOneRequestAtATimeMayPassItsBudgetByWhatIsBoundedOtherwise`.
