# Making room

## The problem

The usual load leaves 48 KB of garbage for each push. At 3,000 pushes a second, the default hour of it is 1.6 TB in three copies,
and fills 24 disks of 30 GB in 19 minutes. Every long run had used `--grace 30s`, so none had met this. The grace period
did two jobs: it protected readers, which need minutes, and it was the time for undoing, which is worth having only while there is room.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A shorter default | It takes undo from every cluster, and some rate still fills some disk. |
| The oldest pin first | One writer's churn flushes everyone's undo. |
| Each shard chooses for itself | Large packs go to any node. A writer that forces one ref fills every disk, and the other shards see only light writers. |
| One worker reads and removes all pins | At the target it would open 2,700 packs a second, to drop their index entries. |
| The choice kept in the catalog | An edit every 10 s, with a row for each credential, on the one ordering that all nodes share. It need not last: a new owner chooses again. |
| Shards weigh and remove, and one worker chooses | Chosen. It is one call to each shard, and only while a disk is tight. |

**When.** A fixed share of the disk would flush all undo on a laptop with 150 GB free, or on a disk that is mostly live history. So
the headroom is a share of what live data leaves. A node that would stay full without its garbage gives up none.

**Whose.** If a pin is charged to whoever forced or deleted the ref, a heavy writer can delete another's branch beyond recall. If to the last
pusher, it needs only add a commit first. If to the creator, it can push a gigabyte to one of another's branches, and so flush the rest.
So the account is the set of the ref's owners' credentials, which the pin had already. Nothing stored has changed.

**Replaced packs** could always go after the readers' grace. They are 7% of the bytes, and a resumed download of a link has no lease, so they
go early only from a tight disk. Their extents count as nothing, since the line may share them.

**Deleted repositories** are not forfeited. Each has a trunk, and a writer to another repository must not be able to make its loss final.

## Runs

`scripts/bench garbage`: three nodes on 800 MiB each, 35 pushes a second, default settings. The machine was badly overloaded
by other work, so only counts mean anything, and each was run once.

| Build | Minutes | Pushes to branches | Refused for space | A light credential's oldest deletion |
|---|---|---|---|---|
| `b42019b` | 10 | 20,996 | about 8,300: all but deletions, from the sixth minute | restored |
| Headroom of a quarter, segments of 64 MiB | 12 | 25,234 | 117 | restored |
| Headroom of a third, segments of 10 MiB | 12 | 25,016 | 0 | restored |
| The same, with two shards, six disks of 600 MiB and 50 pushes a second | 7 | 19,877 | 0 | restored |

The two changes were not tried apart. In the third run the heavy credential kept about three minutes of undo, and cleaning
copied about a byte for each that it freed.

In a separate run, stock Git filled disks of 400 MiB in 34 s with deleted stacks, so all the garbage was in shared lines and extents. A push of 12 MiB
went through again at 190 s: two minutes of readers' grace, and one for the fence. That run had a headroom of a quarter.

## What went wrong

- Cleaning a segment of 64 MiB copies up to 56. A small full disk has 16 to spare, so its members stepped out of their groups. A segment
  is now an eighth of the reserve at most.
- A stack that was deleted from the bottom gave back nothing. The heavy line was forfeited, but the pins that borrowed it were too light
  ever to be chosen. They now go with it, but only if no ref needs as much. Otherwise a deleted branch with a thousand live borrowers would cost them all their undo.
- With 90 pushes a second on 450 MiB, two minutes of garbage did not fit. Space came back at 174 s, but the generator's 50 users had a backlog
  by then, and most pushes went on timing out.

## Not measured

- Pins that fell due were removed all at once, each 30 s, and on separate machines the push's tail doubled when that began. They are now
  spread over the tick, in batches a tenth of a second apart. What that does for the tail has not been timed.
- At the target the disks are always tight. Pins are then scanned every 10 s, and retirement scans every record at its full rate,
  where it rested for a quarter of an hour.
- A fetch of an already dropped commit has no lease for its first 30 s, and can fail if the commit is forfeited just then.

## Finer points, as built

A forfeited shared line gets retirement rounds at once. If only pins borrow it, they go too.
These are never forfeited: history of trunk or
of a protected ref, a deleted repository's refs, packs whose successor in the bucket is not yet trusted, and what a reader needs.
