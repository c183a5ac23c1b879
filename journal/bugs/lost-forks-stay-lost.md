# The notes of which refs borrow a line were never written again

**How it showed.** In a test, every copy of the index was lost. Workers restored the entries of commits, and not the notes of forks. Among over 32,768 refs,
`--deepen` takes the lack of such a note for proof. So it could leave a boundary where it was, in silence, for as long as the branch lived.

**Cause.** Only the push that first borrows a line wrote the note.

**A failed attempt.** Workers wrote lost notes again, and a line with no notes at all was not taken for proof. But one note, from a later push, hid the loss of the others.

**Fix.** The notes are gone, since [`--deepen` no longer asks](../deepening.md) which refs borrow a line.

**Cost.** Among over 32,768 refs, the end of a large branch that was deleted within the grace period is deepened too.

**Test.** `TestDeepeningAmongACrowdNeedsNoNoteOfWhoBorrowsALine` in `internal/service/fetch`.
