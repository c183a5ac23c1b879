# A late renewal could lower the bucket's marker, and so hide a restore

**How it showed.** By reading, and then in a test. One node raised the serial number in the catalog, and was paused. A backup was taken, and another
node renewed the marker, as after an upload. Then the first wrote its lower number. A cluster that was restored from the backup found the marker in order,
and would have deleted the newer packs.

**Cause.** The marker was one object, so the last write to arrive won.

**Fix.** Each serial number is an object of its own, and the highest counts. A write on condition of the ETag would have been less code, but an engine may
ignore the condition and not say so. At first a renewal deleted every lower number but zero. A tool that listed a busy bucket and copied it a moment later then got only
zero, and such a copy hid any restore. So one number stays for each power of two.

**Cost.** A check of the marker is a listing, for which some engines charge more than for a read. A cluster makes under 50 a second, and one for each renewal. About one renewal
in 8 also deletes lower numbers, and the marker has up to 40 objects. The folders' format is raised to 2.

**Test.** `ALateRenewalDoesNotHideARestore`, `ASlowCopyOfABusyBucketShowsARestore` and `TheMarkerStaysSmallAndShowsARestoreOfAnyAge`, in `internal/store/packstore/s3/marker_test.go`.
