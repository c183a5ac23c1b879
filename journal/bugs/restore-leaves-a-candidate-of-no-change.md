# A restore left a candidate that belonged to no change

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** A change joined an empty queue during a backup. The copy kept its two refs for good, and CI tested the candidate to no end.

**Cause.** The backup read the queue before the change, and the refs after it. Workers find a queue only by its records, so none swept those refs.

**Fix.** A restore opens each queue that has refs. Its worker sweeps them, and closes it. To leave the refs out of the backup would not have helped backups that exist.

**Cost.** Two listings at the end of a restore.

**Test.** `TestAQueueIsOpenIfOnlyItsRefsWereRestored`.
