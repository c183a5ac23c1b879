# A node that had just started said that a part of the ref log was lost

- **Found by** reading the record of the fault run `disasters` at 7bda1541.
- **How it showed.** Two reads of a log got 410, "updates from before 0001-01-01 may be missing", from a node that was not yet ready.
- **Cause.** Our [fix that shows the log's gaps](ref-log-hides-the-part-that-was-given-up.md) let the zero time stand for no gap, and counted on that being past the retention.
  Until a node has heard another's clock, the time that has certainly come is zero too, so nothing is past the retention.
- **Fix.** A read reports a gap only if it found one. That costs nothing.
- **Test.** `TestANodeThatHasHeardNoOtherClockReportsNoGap`.
