# Open in part: the notes of which refs borrow a line were never written again

**How it showed.** In a test, every copy of the index was lost. Workers restored the entries of commits, and not the notes of forks. Among over 32,768 refs,
`--deepen` takes the lack of such a note for proof. So it could leave a boundary where it was, in silence, for as long as the branch lived.

**Cause.** Only the push that first borrows a line wrote the note.

**Fix.** The shard scan checks the forks of the lines that it samples, and takes a larger sample while it finds any lost. Until it has come to a ref,
that ref's note is still missing. That takes the loss of more than a minority of disks.

A line is shared so that some ref can borrow from it, or else [notes its own ref](deepen-refused-for-an-unborrowed-line.md). So meanwhile a line with no notes at all is no longer taken for proof, and the request is refused with the remedy.

**What is left.** If the line has one note, from a later push or from the scan, the lost ones are still not missed. Only a count of borrowers in the line's record would
tell, and each borrower would then contend for that record. To trust no notes would refuse `--deepen`, with no fault at all, for hours after any large topic was amended or deleted.

**Cost.** One read of the index for each fork of a sampled line, other than from trunk. Among over 32,768 refs, `--deepen` is also refused at a commit of a deleted branch
if the only push that shared its line failed, until the line is reclaimed.

**Test.** `TestLostNotesOfForksAreWrittenAgain` in `internal/maintain`, and `TestDeepeningAmongACrowdDoesNotTakeALineWithNoNotesForUnborrowed` in `internal/service/fetch`.
`TestDeepeningAmongACrowdDoesNotTakeSomeOfALinesNotesForAll` is expected to fail.
