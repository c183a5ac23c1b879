# A member stopped for a missing pack during a failover, and its shard waited for the paused node (fixed)

**Found by** `make simulate SEED=7 ONLY=three/single/pause`, once in four games of single pauses, by the rule `failover`.

**How it showed.** n2 was paused for 13.5 s with pushes in flight. It woke, and `status` said healthy. A quarter of a second later, n1 was paused for 3.5 s.

    82.01  n2 wakes
    82.03  status is healthy
    82.27  n1 is paused
    83.02  n2: this member stopped, and will rejoin: it cannot keep the packs that come with its log: one is missing
    83.23  n2: dropped the unconfirmed end of the log, whose packs are not here, entries=4
    84.23  n2: the group has no leader; waiting to hear from n1
    85.81  n1 wakes, and the shard serves again

**Cause,** by reading, since the game does not replay. A leader checks a swap, and proposes it later. If it is paused in between, the watermark can pass the swap's pack.
The entry is then logged with a pack that is already an orphan, and a worker may delete that before the entry commits. The swap fails when it is applied, so the pack
is of no use. But the member that had to send the entry again took its absence for a failed disk.

**Fix.** A running member has kept every sideload of its log, so one that its store lacks has been deleted. Then no swap can come to name it (I5), and the entry
travels without it. A store that was emptied or damaged still says so, and still stops its member.

**Not chosen.** To hold the watermark back while a checked swap waits closes the race within one term, but not across a pause.

**Test.** `TestAnEntryIsSentAgainWithoutASideloadThatHasBeenDeleted` deletes one of two sideloads of an uncommitted entry. Before the fix its group stopped for good.

## The loss that this left (fixed)

A member that restarts cannot tell a deleted sideload from one that it never kept, and cuts its log there. So if a majority crashed within a second of
committing such an entry, before any disk had noted the commit, the writes after it were lost. We found that by reasoning. The model had missed it, since it deleted a pack only after its entry had committed.

The old rule was a second write after each raise of the watermark. It did not cover an entry that came after the raise. Nor did it bind the worker that deletes, which reads the watermark for itself.

| Option | Result |
|---|---|
| The worker writes once more before it deletes | Not built. Its order to delete can come at any later time, and the same pack may have been sent again by then. |
| Take every absent sideload for one that may have been lost | Not built. A plain power cut could then commit a push without its pack. |
| The disk records the epochs that it has deleted, and no log is cut for those | Not built. It is new durable state, and a follower that is sent the entry without the pack needs it too. |
| **A node deletes no sideload of an entry that its disk does not know to be committed** | Chosen. The log already has the names, so nothing is stored, and the second write has gone. |

A copy that is held stays until the next scan for orphans. A stopped member's holds are read from its log, even before the node has started it.

**Tests.** `TestAWriteOutlivesACrashJustAsAnEarlierSideloadIsDeleted` lost an acknowledged write without the holds. `sideload.pml` now deletes at any time, and fails `WITHOUT_HOLDING`.
