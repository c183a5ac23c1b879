# A disk that filled at once ended its node's process

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** Another program took every free byte while pushes went on. etcd logged "failed to commit tx", or Pebble "fatal commit error", and the
process ended. So it did not come back when there was room.

**Cause.** Members step out when a measurement, four times a second, finds under 48 MiB free. A commit could come first, and neither library can survive one that fails.

**Fix.** Neither sees the failure. A write of bbolt's pages, of etcd's snapshot, or of Pebble's log or manifest waits for room. A member whose write waits
leaves Raft and stops serving at once, and rejoins afterwards. Pebble's tables may still fail, since it can undo those.

| Rejected by reasoning | Why |
|---|---|
| Drop the write, and stop the member. | bbolt would go on from its old pages with a new list of free ones. |
| Keep a file of ballast, and delete it in need. | It takes room from every disk, and the other program takes it first. |

**Cost.** Two more private fields are used. Until there is room, the node is like one whose disk hangs: requests that had reached that database wait, and so does a graceful stop, [up to a limit](full-node-ignores-sigterm.md).

**A start** commits before those writes can be made to wait, and the process ended if one found no room. So a member first allocates 256 KiB at the end of its database, and is put off if it cannot.

**What remains.** These are reasoned. The process still ends if the lack of room shows only in an fsync of a database, as on NFS. That is the safe end, since a second sync can wrongly succeed, and
[the next start makes good what the first missed](failed-sync-spoils-the-database.md). It also ends at a snapshot's record that runs past the log's allocated room. A node with no room even for its certificates exits, and says so.

**Tests.** `TestADiskThatFillsAtOnceStopsItsMemberOnlyUntilThereIsRoom`, `TestACommitThatFindsTheDiskFullEndsOnceThereIsRoom` and `TestAStartThatFindsNoRoomForItsCommitsIsOnlyPutOff`.
