# A backup from after a snapshot of the disks can fill a gap with other commits

**How it showed.** A cluster was backed up, and then put back to an earlier copy of its folders. It took one push to each of two branches,
and lost their packs. `coppice mend` filled both gaps from the backup. Neither tip was then on its line, so clones failed, and since
nothing was marked as lost any more, a clone could not mend them.

**Cause.** A cluster cannot tell that its folders were put back, so its lines do not end as they do in a recovery. It gives out again
positions that the backup has. A slice was compared only with the surviving packs that it touched, and each was written before the next was read.

**First fix.** A line's last root is compared with the tip, unless the line has borrowed more since that root, when the tip may be on a
base. The slice that has the end of the line, or the first root after the last gap, is sent first, so a refusal comes before any write.

**Second fix.** If the backup ends before that root, nothing in the cluster says which commits the gap had, and to refuse would make every
older backup useless. So a repository remembers the ids of its last 32 backups, and forgets the later ones when its folders are put back.
A backup that it does not remember fills only a gap whose end can be compared.

**Third fix.** A repeat backup made the same mistake. Where the cluster had lost the pack with the last saved root, it took that root on trust,
and so finished with other commits in place of the tip's. It now does so only for a backup that the repository remembers, and otherwise fails.

**Tests.** `TestABackupOfAnUndoneFutureFillsNoGap` and `TestABackupOfAnUndoneFutureStandsInForNoLostPack` in `internal/client/backup`.
