# A crash at the start of a join was reported as a damaged disk

**How it showed.** A folder with an empty log and no database failed its inspection. By reading, it would then raise the alert for
damage, and be set aside in the place of any damaged folder that the member had just given up.

**Cause.** A join writes its log first, and the inspection required a database beside any log.

**Fix.** An empty log with no database, or with one of no length, is an empty disk.

**Cost.** None.

**Test.** `TestAJoinThatCrashedAsItBeganHasLeftNothingDamaged` in `internal/cluster/etcdgroup`.
