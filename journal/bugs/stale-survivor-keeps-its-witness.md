# A replica of the index that missed a write still vouched for its partition

**How it shows.** Two replicas take an entry that the third misses. Both then lose their disks, and the writer never hands the entry on. They
copy the third's partition, witness and all, so a miss passes for proof. A fetch by id gets "not our ref" if the push's hint is missing
too, and the commit is on no line that the fetch searches anyway.

**Cause.** A witness shows that some copy has survived, and not that this copy was whole.

**Fix.** The note is turned round. A witness said "nothing is lost", and any survivor could spread it. A gap says "something may be", and any
node that has seen a majority of the replicas in doubt at once opens one. That covers wiped, old, damaged and dead replicas by one count.
The dropping of witnesses at a start, their cancelling in memory, and the first refill of every new cluster went with them.

| Other option | Why not |
|---|---|
| Cancel the witnesses by name, on disk | Two wiped replicas cannot name the witness of a third that is paused. |
| Open a gap for empty disks alone | An old disk cannot be recognised. |

**Cost.** Two replicas of a partition that restart together cost one rescan, at the next miss there. One rescan closes all gaps.

**What remains, by reasoning.** Only a partition's present replicas are counted. So an entry could be missed for a moment if the pack nodes change
while a former replica is absent and another has lost its disk, or if so many change at once that a writer's and a reader's majorities do not meet.
The push's own hint must be missing too. It ends when the entry has been moved to its new replicas, and was [later reproduced and fixed](new-replica-vouches-for-what-it-lacks.md).

**Test.** `TestALoneSurvivorThatMissedAnEntryVouchesForNothing` in `internal/store/index`.
