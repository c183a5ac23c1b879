# A severed line stopped the mend of another branch from a clone

**Found by** `TestEveryFault/disasters-six`, in the run in which [`fsck` crawled](fsck-crawls-over-severed-lines.md).

**How it showed.** A recovery severed trunk, and a branch lost a pack. Two calls of `coppice mend` took 30 s and 104 s, and ended in
"there is no such line". The pack stayed lost, and three nodes went on rebuilding.

**Cause.** To learn what a clone must send, a salvage searches trunk and the shared lines for each commit. A severed one among them
turned "not found" into that line's error. The error also says that a pack is gone, so the search was made 64 times. 065f5527 has the same code.

**Fix.** Such a commit is asked of the clone, as one that is missed for a lost pack is. What the clone sends is checked as before.

**Left as it is.** By reading the code, a salvage that also needs the clone's extras can still meet that error. It passes once the severed refs are deleted.

**Tests.** `TestABranchIsMendedFromACloneWhileAnotherIsSevered` and `TestABranchIsMendedFromACloneWhileTrunkIsSevered`.

**Cost.** A clone may send a commit that the severed part of a line still holds.
