# Mending a lost pack

## Positions are no longer renumbered

**Problem.** Mending in place, described below, could give a gap's commits other positions. That broke the model's first rule, so
caches, borrowers, backups and recoveries each needed an exception, and every push a watermark. About 30 entries in `bugs/` come of it.
Its last commit is 1c57d179, which also has the tests that those entries name.

`scripts/mending` loses the oldest of five packs of a trunk of 50,000 commits, on which 20,000 branches rest. These are one run each,
on three nodes with `GOMAXPROCS=2` and a machine with a load of 130, so trust the CPU. It includes the nodes' start and two checks.

| Way | Nodes' CPU, s | Command's | Time, s | Largest node, MiB |
|---|---|---|---|---|
| From a backup, at the old positions | 30 | 0.2 | 8.9 | 751 |
| From a clone, in place | 37 | 0.5 | 12.7 | 738 |
| From a clone, by new lines | 117 | 11 | 33.5 | 1,031 |

**Chosen: the first and the last.** New lines cost three times as much for the whole command, and about twelve times if the first row
is taken for the cost of the checks. Both ways grow alike: in place also read every borrower, and since compaction is tiered, what
follows trunk's oldest pack is at most about five times that pack. By extrapolation, 3 million branches take an hour, and trunk about
as long as its import. That is bearable for someone who kept no backup.

- A salvage of trunk is one push. It cannot resume, its memory grows with all that follows the gap, and it was not tried beyond the size above.
- Most refs merely rest on the loss. They are sent an empty pack, with no Git process, and are listed in pages, with no check between those.
- Trunk waits for no lender. Otherwise each branch on a line that trunk has left would copy the same history.
- With no fence at all, a push that was paused across a salvage borrowed the gap, and was acknowledged. So a mend raises the watermark of lines
  before it salvages. Unlike retirement it renews no copies first, so until a shared line is next copied, a new borrower needs that line's shard.
- We thought of still filling a gap in place where its history is linear, and so has one order. One merge in the pack defeats that, and it keeps 400 lines.

**A backup that ends within a lost pack** fills the start of it. To wait for the whole pack would make the newest large pack, which is
merged often, never fit. The pack keeps its name for the rest, and is cut to size if it returns. To forget it would be simpler, and could lose commits.
A pack that has lost one extent is sent again whole, since nothing would prove that the others line up with the backup's bytes.
A pack of the ref log comes back only if the backup has that very pack, and not if it has been merged since.

**What earlier mends left.** A root that rested on a second lost pack was never checked against the new order. To mark its surviving packs
as lost would lose data, and to rewrite them cannot reach a pack that returns later. So the migration widens such a line's bases, and its
roots go by those (`Line.Bound`). The counts of mends are no longer read. They told one thing more: that a recovery had undone a mend whose lost
packs had then returned. A fetch was already wrong there, and `fsck` reports what such a branch lacks.

## The first design: in place, from a clone

**Problem.** With a pack of trunk lost, the guide said to push again under a new name. That push borrowed the lost pack, and
was acknowledged. Nothing could put the objects back.

| Considered, and not chosen | |
|---|---|
| Give every affected ref a new line | Needs no knowledge of the old order. But it rewrites all of trunk after the loss, and every branch, of which the clone may have few. |
| Take the order from the ref log | The log is bounded, and old packs are the ones in the bucket. |
| Keep a second copy of each index | It is lost with the first. |

**Chosen: rebuild the positions in place.** One pack is written and one record swapped, as in a merge. The difficulty is that
the order of the commits is lost with the pack, while borrowers name positions in it. The order depends on how they were
pushed, and not only on the graph. So the borrowers are asked: their needs are deadlines, their covers are release times, and
earliest-deadline-first finds an order that suits them all.

`TestRandomLossesAreMendedAndTrunkIsNeverSalvaged` makes random histories with merges in both directions, loses random runs, and then checks
closure and every claim of covering. It corrected two wrong guesses:

| Version | Histories that failed |
|---|---|
| Order the commits, and nothing more | 37 of 600. Some met a second lost pack that was not yet marked. In others a borrower used a tree or blob that it needed but did not reach, and that had moved later. |
| Mark those packs, and store such objects early (`loans.go`) | 5 of 600, when a borrower had lost its own pack too, so that nothing said where it forked |
| Walk from that borrower's tip in the clone, and guess (`rules.go`) | 0 of 3,000 |

**Limits.**

- Where a line and its borrower have both lost packs, the order may not suit the borrower. [Its frontiers are in doubt](bugs/mend-guesses-order.md) until it
  is salvaged.
- Nothing may say which commits a gap held, if the line [has been cut](bugs/cut-line-cannot-be-mended.md) or [had copies](bugs/mend-guesses-copies.md).
  Its refs are then salvaged, which is the first row of the table above, as a last resort.
- Mending a shared line reads the roots of every line that borrows from the gap, twice, and scans every record for them. [Few lines wait for that](bugs/mend-scans-for-each-line.md).
- A gap must fit in one upload, and so must all that follows it in a clone of a ref that is salvaged. The limits are 16 GiB and 4 million objects.

## Finer points, as built

A node that is dead or has left counts as having no copy. One that the worker's catalog is too old to know counts
as silent. A request that needs nothing of the pack goes on: a fetch's search for a have passes over it, and an update
of a ref whose tip is lost counts as a force-push.

If the backup ends within a lost pack, the pack stays in the record for its other positions, since it may yet come back.

A root is *sound* if it
needs no lost pack, and only such a root is borrowed. The old line goes into a pin with its gap, and is reclaimed as usual.
Meanwhile searches prefer sound copies. A pin that rests on the gap is salvaged only if its ref is restored.
