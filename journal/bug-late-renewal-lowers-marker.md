# Open: a late renewal can lower the bucket's marker, and so hide a restore

**How it showed.** By reading, and then in a test. One node raised the serial number in the catalog, and was paused. A backup was taken, and another
node renewed the marker, as after an upload. Then the first wrote its lower number. A cluster that was restored from the backup found the marker in order.

**Cause.** The write of the marker is unconditional, so the last to arrive wins. The next renewal by any node puts that right, so the
cluster must stop before there is one.

**Fix.** None has been tried yet. The write could be conditional on the marker's ETag, where a bucket honours that. Or each serial number could
be an object of its own, of which the highest counts.

**Test.** `TestALateRenewalDoesNotHideARestore` in `internal/store/packstore/s3`, which is expected to fail.
