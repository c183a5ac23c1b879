# A push failed if the large base of its delta was compacted meanwhile

**Who found it.** A model reading the change that takes a delta on a version too large for memory.

**How it showed.** In the test below, the push failed with "pack no longer exists". Nothing was lost.

**Cause.** Only the search for the base ran under `Replan`. The copy, which is the slow part, ran afterwards, with no second attempt and no lease.

**Fix.** Each attempt finds the base and copies it, and writes the scratch file from its start.

**Cost.** One more lookup. The push's other searches for bases wait for the copy.

**Test.** `TestALargeBaseMayMoveWhileItIsRead`.
