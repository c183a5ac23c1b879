# Open: a restore fills disks that still hold garbage

**How it shows.** `cramped` leaves each disk about 100 MB above its reserve before each fault. In both of its runs, a restore then began to write a copy of some 150 MB,
and the disks refused writes on and off for over 90 s. Each held about 200 MB of former lines. The first run had played 45 faults, the last few while garbage went early, and read every push back.
Both also reported `dropped`, since the fault then left its long grace period in place when it failed.

**What we tried.** A turn chooses a third of the garbage, and the next turn removes it, ten seconds later. Turns now follow each other within a second while a disk refuses writes.
The second run failed all the same.

**The cause is not known.** Much of that garbage may be such as cannot go: a forced trunk's, borrowed, or under two minutes old. `shortfall` also counts deleted bytes in segments
as room. And the fault takes back whatever room was made before it, so it may ask for more than a real disk would. An earlier form of it left a fixed 250 MB, which
live data and two minutes of garbage filled.

**Test.** `make faults ONLY=cramped`.
