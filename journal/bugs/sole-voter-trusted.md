# An only voter's old disk was trusted on its own word

**How it showed.** A disk was copied just after a recovery, while `trust-disks` was on. The group grew, the setting was
turned off, and the copy was put back. It resumed alone, and the cluster ended healthy without a push.

**Cause.** The disk was a majority of the voters that it knew, and the only witness to the setting.

**Fix.** A start on trust also needs logs from a majority of the plan.

**Cost.** Under `trust-disks`, a survivor that restarts before anyone has joined it needs its planned nodes, or `recover`
again.

**Test.** `TestAFolderFromJustAfterARecoveryDoesNotResumeAlone` in `test/operations/trust_test.go`.

**Found by** the review of bd82da2.
