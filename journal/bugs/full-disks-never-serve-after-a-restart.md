# A restart took a full cluster's reads down

**Who found it.** A model testing the fixes for full disks from outside.

**How it showed.** Pushes had filled small tmpfs disks to their reserve. After a restart, members stepped out for want of room, again and again.

**Cause.** bbolt ends its file with a hole of 16 MiB, and etcd maps it with `MAP_POPULATE`, which on tmpfs allocates the hole. A database went
from 168 blocks to 32,816 at the same length. With that mended the case still failed: Pebble also began two more logs, and allocated 9 MiB for each,
as it does on any file system. A small disk has only 16 MiB between its reserve and the room that members need.

**Fix.** Pebble allocates nothing in advance, and the flag is cleared. The inspection before each start reads the whole file anyway.
Cutting the hole off was not tried, since that would edit every database.

**Cost.** One more of etcd's private names is used. The times of a start and of the index's syncs were not measured.
Logs and databases that really grow can still use up those 16 MiB.

**Tests.** `TestADatabaseInMemoryTakesNoMoreRoomWhenItIsOpenedAgain` and `TestTheIndexsLogsTakeRoomOnlyAsTheyAreWritten`.
