# `fsck` and `mend` crawled after a recovery had severed many lines

**Found by** `TestEveryFault/disasters-six`, with seed 1, at bf01897f.

**How it showed.** `recover-behind` undid a branch that trunk and many others had borrowed, and lost a few packs. The first violation led to the others.

- `mended`: `coppice mend` from a clone checked a few refs every several seconds, in a repository of 6 MiB, and was killed after 4m30s.
  The `fsck` that follows shares that deadline, and so never ran.
- `recovery`: a lost pack was still not mended, and kept three nodes rebuilding. That had [a cause of its own](severed-line-stops-a-mend-from-a-clone.md),
  which took half of the time.
- `saved` and `backup`: reads, the last `fsck` and backups failed, since the rescue had not come to delete the severed refs and push them again.

**Cause.** A check remembered that a line was sound, but not that it was severed, nor that its start was sound all the same.
So each borrower searched the line's bases again, with one read after another and under the line's lock, and then searched them
once more for the sound start. Where severed lines rest on each other, the reads tripled with each line.

The fault is in 065f5527 too. The second search dates from 31ace1cb. What a recovery undoes depends on timing, which may be why
earlier runs passed. No stack was taken from the failed run: the cause comes from its findings, the code and the counts below.

**Wrong guesses.** A wait for each lost pack, a wait for the index, and a recent fix. The release is as slow on the same shape, with no pack lost.

**Fix.** A check remembers the sound start of a line, for borrowers that noted the same rank. It remembers that one of a line's own
bases is undone, until the line is hidden or cut. It reads a line's bases together. It remembers no new failure that an outage could cause.

| Reads of records in one check | 065f5527 | Before | After |
|---|---|---|---|
| A stack of 7 severed lines, 22 refs | 31,486 | 36,960 | 240 to 310 |
| A stack of 10, 31 refs | 848,934 | stopped after 70 s | 337 to 413 |
| 40 borrowers of a severed line that merged 12, 54 refs | not measured | 1,047 | 89 to 131 |

**Left as it is.** Each borrower that really rests on a lost pack still repeats its lender's search for the failed base.

**Tests.** `TestAStackOfSeveredLinesIsNotSearchedAgainForEachBorrower` and `TestASeveredLinesBasesAreNotReadAgainForEachBorrower`.

**Cost.** A check keeps one record for each severed line. Nothing that is stored or sent changes form.
