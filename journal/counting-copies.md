# Counting a pack's copies

## Problem

The fault checker found that a drain could leave a pack in one zone. The code that counts copies was then read for the like:
any series of faults, each begun when the cluster calls itself healthy, that loses an acknowledged pack. The checker waits
for `fsck` between faults, which an operator need not, and its records are few, so it could not have met most of these.
None was seen in a run. Each has a test that fails without its fix.

| What was counted | How it loses a pack | Now |
|---|---|---|
| A leaving node that was silent for 10 s was forgotten undrained | Three old nodes are being removed, the power fails, and the new ones boot first. Or dead nodes are removed in turn, each as soon as the status is healthy, faster than repair copies | Dead or not, it stays until no record lists it |
| A refill that ran out of time, or of patience, was done | Where a scan takes over 10 s, a node with an old disk copied nothing. Roll each back in turn | It goes on, and the status is degraded meanwhile |
| A folder that existed was not empty | A wiped node that crashed in its refill got only those 10 s the next time | A file marks the wipe until the refill ends |
| A copy confirmed to a writer that had yet to swap | A gateway freezes, its pack's nodes are wiped in turn, and no refill sees a pack that no record names. It thaws, swaps and acknowledges | A wiped node fences such writers before it scans, and waits for those with holds |
| A copy that repair had made and not yet listed | The same, with a worker that then drops the leaving nodes | List, look again, and only then drop: one more swap and one more read for each pack that moves |
| A node that restarted without the `packs` role | Its copies went unserved, with the status healthy, and it could be removed undrained | It is refused |

## Not done

**Fencing at every start** was left out here, and [done later](bugs/frozen-writer-old-disks.md).

**Degraded while any pack is short.** A write that one node missed has a quorum and no more until the next survey. It still
survives any one minority, and a refill restores what a wipe took. So the status leaves that to the metric.

**One copy counted twice.** If a refill and a survey send a node the same small pack at once, both find it missing and both store it.
The index keeps one, but `coppice_pack_stored_copies` and the bytes beside it stay too high until the node restarts. Nothing is decided by them.
By our reading that is why the `upkeep` scenario once counted 11 copies for 9, on two cores. Four repairs at once of each of 20 packs later counted 80 copies.
A node now joins the writes of one name, and looks in its index first, which also covers a late write that follows a repair.
