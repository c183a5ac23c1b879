# A rebuild wrote through the disk's reserve, and the node stayed out of its groups

**How it showed.** A wiped node's packs did not quite fit on its disk of 400 MiB. With slow fsyncs, free space reached zero and both its
members stopped. A model testing the faster rebuild found it.

**Cause.** Up to 64 MiB of small packs passed the check of free space, and then waited together behind one fsync.

**Fix.** Packs that wait to be written count against the free space.

**Cost.** While over 4 MiB wait, each further write measures the disk.

**Test.** `TestWritesUnderWayCountAgainstTheFreeSpace` in `internal/store/packstore/nodes`.
