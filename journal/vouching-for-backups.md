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

## A snapshot between two checkpoints

One that is both taken and put back between two checkpoints has the first, so the numbers show nothing. A test confirmed the harm: the next backup's restored copy failed `fsck`.

| Option | Against |
|---|---|
| Begin again after any failed call | The run may be busy with its store for the whole of a restart. |
| Begin again if the catalog's term has changed | Any election would cost a listing of every ref. |
| Begin again if the answering process has changed | Behind a balancer it always has, and a gateway may outlive the rollback. |
| **Begin again unless some process of the catalog group has run throughout** | Chosen. A ping of three nodes for each checkpoint. A blackout costs what was copied since the last one. |

The node compares before it remembers, or an unproven checkpoint would pass for a good one. Snapshots of every machine's memory would bring the processes back too, and no node can tell that.

## What is left

- A borrower whose own pack is lost [cannot say which order it relies on](bugs/mend-breaks-a-branch-on-two-lost-lines.md).
- A slice that 065f5527 took from an undone future into a backup that is remembered is not verified against its borrowers. That would cost every mend from an older backup a pass through the refs for each slice.
