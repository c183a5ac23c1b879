# With 30 MiB free on every disk, the cluster was down

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** None of 20 reads or deletions succeeded. Each node's members stopped about 250 times.

**Cause.** Every member stepped out under 48 MiB, whatever the others did. To stop frees the 16 MiB that its log has allocated in advance, so it then found room, and started again.

**Fix.** Under 48 MiB a member steps out only if the others are a quorum, as a damaged one does. Under 20 MiB it always does. One that has
stepped out counts those 16 MiB as taken. It starts again with less than 48 only if its group has no leader. All 20 reads and deletions then succeeded, and two members stopped, once each.

**Cost.** A member that is needed may use 28 MiB more of its disk, and polls the others four times a second meanwhile. With under 20 MiB on most disks the cluster is still down.

**Test.** `TestAGroupWhoseDisksAreAllShortOfRoomKeepsJustAQuorum`.
[A script](../../test/bugs/short-disks-stop-the-cluster.sh) shows what is left. A fix needs room that is set aside in advance, since etcd cannot go on without the next file of its log.
