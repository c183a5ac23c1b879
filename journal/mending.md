# Mending a lost pack from a clone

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
