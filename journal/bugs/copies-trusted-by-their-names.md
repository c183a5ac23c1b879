# A second copy from the leader could end a member's process, or replace its sound database

**How it showed.** In two ways, each staged by hand. A member accepted a copy, and was sent a later one before it had put the first in
place: etcd panicked with "failed to open snapshot backend". And a damaged duplicate arrived after a copy was in place, and was never
inspected, as after a crash. The next start put it over the sound database, so one flipped bit had spoilt two disks.

**Cause.** The transport stored copies in etcd's own folder. etcd deletes earlier copies there as it logs a later one, and keeps only two.
A start takes whatever has the name of the last copy in the log.

**Fix.** Copies arrive in a folder of their own, which each start empties. One at a time is inspected, moved to etcd's folder if Raft can
use it, and waited for until it is in place. One that Raft ignores is removed.

**Cost.** The leader's request lasts until its copy is in place, and the receiver syncs three more folders.

**Test.** `TestACopyThatRaftHasAcceptedOutlastsTheNext`, `TestADamagedDuplicateOfACopyIsNotPutInPlaceAtTheNextStart` and
`TestNoCopyThatRaftHasIgnoredIsKept` in `internal/cluster/etcdgroup`.
