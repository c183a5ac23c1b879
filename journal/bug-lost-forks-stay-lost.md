# The notes of which refs borrow a line were never written again

**How it showed.** In a test, every copy of the index was lost. Workers restored the entries of commits, and not the notes of forks. Among over 32,768 refs,
`--deepen` takes the lack of such a note for proof. So it could leave a boundary where it was, in silence, for as long as the branch lived.

**Cause.** Only the push that first borrows a line wrote the note.

**Fix.** The shard scan checks the forks of the lines that it samples, and takes a larger sample while it finds any lost. Until it has come to a ref,
that ref's note is still missing. That takes the loss of more than a minority of disks.

**Cost.** One read of the index for each fork of a sampled line, other than from trunk.

**Test.** `TestLostNotesOfForksAreWrittenAgain` in `internal/maintain`.
