# A pack counted as lost though each of its blocks had a sound copy

**How it showed.** The outside check, with seed 603, flipped bits on one node, later on a second, and then wiped the third. Nothing had read one restored
repository in between. Its clone failed, and the cluster never became healthy. One copy was damaged in block 1, and the other in block 2.

**Cause.** A read took a whole run of blocks from one copy, or failed.

**Fix.** If no copy can give a run, and several are damaged, the run is read in halves. Repair reads the same way.

Three disks were harmed, which is more than the promise covers. So the fault `rot` now ends with `fsck` of every repository, and not only of two.

**Test.** `TestCopiesThatAreDamagedInDifferentBlocksMendEachOther`.
