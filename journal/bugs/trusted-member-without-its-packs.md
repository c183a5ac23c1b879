# With `trust-disks`, a member that had lost its packs could undo an acknowledged push

**How it showed.** It was first reasoned, and then reproduced in a test. No release had it.

**Cause.** A leader and one follower acknowledge a swap with its pack, and the leader dies before the follower hears that the entry is committed.
The follower restarts with its log, but with an empty or damaged pack store. It cuts the entry from its log, as it must after a crash
in which the pack was never synced. With `trust-disks` it then counted as intact, and elected a leader with the third member, which never had the entry.

**Fix.** The pack store tells a pack that it never kept from one that it may have lost. In the second case the member writes a rebuild note before it
cuts its log. So it waits for a leader or for every voter, as a member with half a copy does.

**Test.** `TestATrustedMemberThatHasLostItsSideloadsWaitsForTheOthers`.
