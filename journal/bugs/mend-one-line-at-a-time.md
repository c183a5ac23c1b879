# `coppice mend` took too long over many lines, and came late to trunk

**How it showed.** With 205 damaged lines among 1,500 refs, tiny limits and a loaded machine, it had mended five after nine minutes.

**Cause.** Lines went one at a time, and each shared one scanned every record three times. The index was asked about one borrowed
commit after another, and again for each guess, and waited each time for nodes that had lost it. Trunk's loss came to light after the
lines had been listed, so its turn was after all of them.

**Fix.** Lines that others borrow go first, and the list is read again until it has no more of those. The rest go eight at a time, and are
spared the third scan. The index is asked once about each commit, many at a time.

**Cost.** The list of lost lines says which are borrowed. A node may hold eight mends' uploads and caches at once.

**Test.** `TestBorrowedLinesAreMendedFirstAndAloneAndTheRestTogether` in `cmd/coppice`, and `make faults ONLY=disasters-six`.
