# Mending a lost pack from a clone

**Problem.** With a pack of trunk lost, the guide said to push again under a new name. That push borrowed the lost pack, and
was acknowledged. Nothing could put the objects back.

| Considered, and not built | |
|---|---|
| Give every affected ref a new line | Needs no knowledge of the old order. But it rewrites all of trunk after the loss, and every branch, of which the clone may have few. |
| Take the order from the ref log | The log is bounded, and old packs are the ones in the bucket. |
| Keep a second copy of each index | It is lost with the first. |

**Chosen: rebuild the positions in place.** One pack is written and one record swapped, as in a merge. The difficulty is that
the order of the commits is lost with the pack, while borrowers name positions in it. The order depends on how they were
pushed, and not only on the graph. So the borrowers are asked: their needs are deadlines, their covers are release times, and
earliest-deadline-first finds an order that suits them all.

`TestAnyRunOfAnyLineIsMendedInPlace` makes random histories with merges in both directions, loses random runs, and then checks
closure and every claim of covering. It corrected two wrong guesses:

| Version | Histories that failed |
|---|---|
| Order the commits, and nothing more | 37 of 600. Some met a second lost pack that was not yet marked. In others a borrower used a tree or blob that it needed but did not reach, and that had moved later. |
| Mark those packs, and store such objects early (`loans.go`) | 5 of 600, when a borrower had lost its own pack too, so that nothing said where it forked |
| Walk from that borrower's tip in the clone, and guess (`rules.go`) | 0 of 3,000 |

**Limits.**

- Where a line and its borrower have both lost packs, the guess can be wrong. Mending the borrower then fails, and says so; it can be deleted and
  pushed again. [Until then its frontiers are in doubt](bug-mend-guesses-order.md).
- A line that has been cut has no tip. If its borrowers are lost too, [some of their commits are taken for its own](bug-cut-line-cannot-be-mended.md).
- Which commits a line had copied, though a base has them now, is a guess too. The index advises, and the count and every claim check it.
  [Without the index it may take several tries, or fail](bug-mend-guesses-copies.md).
- Mending a shared line reads the roots of every line that borrows from the gap, three times, and scans every record for them. [Few lines wait for that](bug-mend-one-line-at-a-time.md).
- A gap must fit in one upload, of 16 GiB and 4 million objects.
