# Which slices a backup may build on

## The problem

A cluster cannot tell that its disks were put back, so it gives out positions again. A backup from the undone future may then have
the same commits at the same positions, with other needs and covers ([the bug](bugs/backup-after-a-snapshot-restores-broken.md)).

## Options

Only the last was built, and none was timed.

| Option | Against |
|---|---|
| Compare the last root's needs as well as its id | Earlier roots may differ, and so may what its bases hold. |
| Have the node make each doubted slice again, and compare checksums | A resumed backup would read all that it had copied. |
| Remember a backup's id when it begins | A snapshot taken during the backup would vouch for all that it read later. |
| Trust only the last 32 backups | Nothing resumes, and hourly backups to one place make a weekly one elsewhere copy in full. |
| Number the checkpoints, and tell the catalog of each after its reading | A change of the catalog for each checkpoint. |

The catalog keeps the last number of 64 backups. A finished one takes the place of those before it in its store. Each number is
accepted only if the one before is still there, so a backup that runs across a rollback begins again.

After a rollback a mend has only doubted backups, so it cannot refuse them. It verifies each slice as `fsck` would, on a trial line, and checks its covers too.

## What is left

- A borrower whose own pack is lost [cannot say which order it relies on](bugs/mend-breaks-a-branch-on-two-lost-lines.md).
- A backup does not notice a snapshot that is both taken and put back between two of its checkpoints.
- A slice that 065f5527 took from an undone future into a backup that is remembered is not verified against its borrowers. That would cost every mend from an older backup a pass through the refs for each slice.
