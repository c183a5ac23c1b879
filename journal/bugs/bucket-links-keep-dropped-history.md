# The copies made for `--bucket-links` kept dropped history for two days

**How it showed.** By reading. The space of dropped history is promised back within about three grace periods, but its copy under `downloads/` stayed for up to two days. No link led to it.

**Cause.** A copy was deleted by its age alone. To make that age a grace period would have meant uploading all of trunk every hour.

**Fix.** A small object beside each copy names its line and its last position. Gateways look at those four times in a grace period, and delete a copy whose line is gone or hides any of it.

**Cost.** Each of those rounds lists the copies, and reads an object and a record for each. A clone that is still downloading dropped history after a grace period fails, as it does at a gateway.

**Test.** `TestAMirrorsCopyIsKeptUntilItsHistoryHasBeenDroppedForAGracePeriod` in `internal/maintain`, and `aDownloadIsMadeSignedAndPruned` in `internal/store/packstore/s3`.
