# A restore took the room that is kept for pushes

**How it showed.** `cramped` leaves each disk about 100 MB above its reserve before each fault. In both of its runs, a restore then began to write a copy of some 150 MB,
and the disks refused writes on and off for over 90 s. Each held about 200 MB of former lines. The first run had played 45 faults, the last few while garbage went early, and read every push back.
Both also reported `dropped`, since the fault then left its long grace period in place when it failed.

**What we tried.** A turn chooses a third of the garbage, and the next turn removes it, ten seconds later. Turns now follow each other within a second while a disk refuses writes.
The second run failed all the same.

We then guessed that the garbage was such as cannot go, or that the fault asked for too much.

**Cause.** Large writes stop 32 MiB before small ones, so that one which fails stops no push. But a node judged that by the size of each pack, and most of a restore's are small.
So a restore took that margin, and then every byte that early expiry freed, faster than any push could.

**Fix.** All the packs of a restore count as one large write. It waits for about a minute, then fails, and goes on when it is run again.
`makeRoom` now also takes no rest after the turn that removes garbage. The run below did not have that change.

**What remained,** until [restores got a margin of their own](restore-leaves-disks-nearly-full.md). `cramped` passed, with 56 faults, and no disk called itself full. But a restore that does not fit still shares its room with large pushes, and with repairs of large packs.
With tiny limits many pushes count as large, and 2,234 were refused for space, beside 23,864 that were acknowledged.
Garbage was first seen to go early after 614 s, in the last round that the fault allows for that.

**Tests.** `TestARestoreIsOneLargeWrite`, `TestTheSmallPacksOfALargeWriteLeaveTheLastRoomToOthers` and `make faults ONLY=cramped`.
