# With `--bucket-links`, dropping one line could delete the download that another's clones had been sent to

**How it showed.** Two lines with no bases had the same bytes, and their clones were given one link into the bucket.

**Cause.** The copy was named by its checksum, and [goes with the line](bucket-links-keep-dropped-history.md) that it was first made for. A clone
of the other line that had its link by then would fail, and have to be run again.

**Fix.** The name depends on the line too.

**Cost.** Each such line has a copy of its own.

**Test.** `TestAMirrorsCopyDoesNotGoWithAnotherLineThatHasTheSameBytes` in `internal/service/fetch`.
