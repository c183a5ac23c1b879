# A backup from after a snapshot of the disks can fill a gap with other commits (open in part)

**How it showed.** A cluster was backed up, and then put back to an earlier copy of its folders. It took one push to each of two branches,
and lost their packs. `coppice mend` filled both gaps from the backup. Neither tip was then on its line, so clones failed, and since
nothing was marked as lost any more, a clone could not mend them.

**Cause.** A cluster cannot tell that its folders were put back, so its lines do not end as they do in a recovery. It gives out again
positions that the backup has. A slice was compared only with the surviving packs that it touched, and each was written before the next was read.

**What is fixed.** A line's last root is compared with the tip, unless the line has borrowed more since that root, when the tip may be on a
base. The slice that has the end of the line, or the first root after the last gap, is sent first, so a refusal comes before any write.

**Why it is open.** If the backup ends before that root, nothing in the cluster says which commits the gap had. To refuse would make every
older backup useless. A whole fix needs the cluster to remember its backups, so that it forgets the later ones with its folders.
A new backup does notice the difference, and `mend` takes the latest.

**Test.** `TestABackupOfAnUndoneFutureFillsNoGap` in `internal/client/backup`, of which one case is expected to fail.
