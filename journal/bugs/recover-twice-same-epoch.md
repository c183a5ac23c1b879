# Two recoveries from different members shared an epoch, so the history that was given up could win

**How it showed.** A group was recovered from A, which then failed too, and then from B and C. When A returned, its data
was deleted and not set aside. After a power cut its history won instead, and B kept 3 of 8 acknowledged writes.

**Cause.** Each recovery added one to its survivor's epoch, so both histories were in epoch 1.

**Fix.** The epoch is at least the time in seconds, which orders recoveries that know nothing of each other. Deletion
does not rest on that clock. A member's ID is random and shows the epoch in which it was given, and a disk is deleted
only if it names a member that joined the leader's history since the recovery. A clock that has gone back
[is another bug](recovery-under-a-wrong-clock.md).

**Cost.** The request to recover carries the epoch. A member ID has 31 random bits, and not 63.

**Test.** `TestOfTwoRecoveriesTheLaterWinsAndNoClockGetsEitherDeleted` in `internal/cluster/etcdgroup`.

**Found by** the review of bd82da2.
