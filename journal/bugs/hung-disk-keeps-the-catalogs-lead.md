# A leader whose disk hung kept the catalog's lead

**Who found it.** A model testing 0d894fcc from outside.

**How it showed.** The leader's disk was frozen just after a change. No token could be revoked for 45 s, and the token went on pushing.

**Cause.** Heartbeats need no disk. Writes blocked on the database before they were proposed, so Raft never met the hung disk, and followers judge a leader only after a commit.
There was a second fault. etcd learns of a new leader in the loop that writes its log. If that loop hung, the others elected a successor, but the old leader went on
claiming the lead and running its controller, which called nodes back to it.

**Fix.** A leader whose disk has failed hands over, as one that can call no one does, and is not handed the lead. A member that has heard a later term's heartbeat
and not answered it asks Raft who leads, and not etcd.

**Cost.** The disk counts as failed after 5 s, so changes wait for about 6 s.

**Test.** `TestAnIdleLeaderWhoseDiskHasFailedHandsOver` and `TestADeposedLeaderWhoseLogHangsNoLongerClaimsToLead`.
