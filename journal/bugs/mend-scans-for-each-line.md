# `coppice mend` scanned the whole repository three times for each shared line

**How it showed.** In the fault run `disasters-six` it had not ended in 270 s. Each shared line took 5 to 58 s, most of it in
scans, and a salvage took 3 s.

**Cause.** To mend a shared line in place, all its borrowers must be found. That was done once to say what to send, once after the
fence, and once for the check. Each such mend also waited up to 2 s for an epoch, and 1 s for copies of its record to expire.

**Fix.** A mend scans once, unless its line has no tip. If many shared lines are damaged, most are salvaged, which needs no scan
and no fence. A mend that is alone does not wait for its epoch, and but for trunk the command waits for copies once.

**Cost.** A borrower that has lost packs too has no say in the order, unless it is trunk, and so is more often salvaged. A mend
keeps the names of its borrowers in memory. The list of lost lines has their ranks, and may take a second scan.

**Test.** `TestManyDamagedLinesTakeNoMoreScansThanOne` in `internal/maintain/mend`, and `make faults ONLY=disasters-six`.
