# A change whose branch was force-pushed while it waited was told that the server had failed

**How it showed.** The log said "stored pack is damaged: object ... is missing", with no fault and a sound `fsck`.

**Cause.** A change travels as a thin pack against the branch as it was. A force-push took a delta's base away before the queue
read it.

**Fix.** An object that the branch no longer has is a conflict, and the message says to fetch and rebase.

**Cost.** None.

**Test.** `TestAChangeWhoseBaseIsForcedAwayWhileItWaitsIsToldSo` in `internal/service/mergequeue`.
