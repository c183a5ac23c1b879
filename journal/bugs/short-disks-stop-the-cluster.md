# With 30 MiB free on every disk, the cluster was down

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** None of 20 reads or deletions succeeded. Each node's members stopped about 250 times.

**Cause.** Every member stepped out under 48 MiB, whatever the others did. To stop frees the 16 MiB that its log has allocated in advance, so it then found room, and started again.

**Fix.** Under 48 MiB a member steps out only if the others are a quorum, as a damaged one does. Under 20 MiB it always did. One that has
stepped out counts those 16 MiB as taken. It starts again with less than 48 only if its group has no leader. All 20 reads and deletions then succeeded, and two members stopped, once each.

**Test.** `TestAGroupWhoseDisksAreAllShortOfRoomKeepsJustAQuorum`.

## Under 20 MiB

The cluster was still down then, since etcd allocates the next file of its log in advance, and cannot go on without it. We thought that a fix needed more room to be set aside. But that file is such room, and etcd can write to an empty one.

**Fix.** Each member makes that file itself. It allocates it only with 64 MiB free, and gives the room back under 4 MiB, or when a commit waits. One that is needed stays until a write finds no room, and starts with 1 MiB.
A node that starts first deletes those that a crash has left. With no byte free on three disks of ext4, refs could be read and deleted, and again after a crash of all three.

| Rejected by reasoning | Why |
|---|---|
| Never allocate the file in advance. | It is simpler, but leaves nothing to give back when another program takes every byte. |
| Let etcd try, and fail. | On ext4 a failed allocation keeps all the room that it found, just as the start needs some. So on a short disk a folder takes the file's name for that moment. |

**Cost.** Four more private fields are used. A member that is needed may use all of its disk. If another program takes the 16 MiB that each member gives back as well, a write waits, and the group with it.
A file that had no room in advance syncs more slowly.

**Test.** `TestAGroupWhoseDisksHaveNoRoomAtAllGoesOnAndStartsAgainWithLittle` and `TestALogGoesOnInFilesThatHadNoRoomInAdvance`.
