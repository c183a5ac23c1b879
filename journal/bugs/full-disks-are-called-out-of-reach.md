# Full disks were called out of reach

**Who found it.** A model testing 0d894fcc from outside.

**How it showed.** On full disks, a push of 2 MB was told that part of the cluster cannot be reached, and to try again shortly.

**Cause.** Since b931ddf7 a full gateway spools on the pack nodes. A read of the spool hid the cause of every failure, so that none would pass for lost history.

**Fix.** It lets `ErrFull` through. That costs nothing.

**Test.** `TestASpoolThatFindsTheDisksFullSaysSo`.
