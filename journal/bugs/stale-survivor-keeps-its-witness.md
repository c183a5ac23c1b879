# Open: a replica of the index that missed a write still vouches for its partition

**How it shows.** Two replicas take an entry that the third misses. Both then lose their disks, and the writer never hands the entry on. They
copy the third's partition, witness and all, so a miss passes for proof. A fetch by id gets "not our ref" if the push's hint is missing
too, and the commit is on no line that the fetch searches anyway.

**Cause.** A witness shows that some copy has survived, and not that this copy was whole.

**What would not do.** If a node took witnesses only from a majority that ran on, a restart of any two nodes would cost a rescan, which is routine in a large cluster.
It could do that for empty disks alone, but cannot recognise old ones.

**Related, and not reproduced.** For a moment after several pack nodes join or leave, a writer and a reader may count majorities that do not meet. That ends when the
entry has been moved to its new replicas.

**Test.** `TestALoneSurvivorThatMissedAnEntryVouchesForNothing` in `internal/store/index`, which is expected to fail.
