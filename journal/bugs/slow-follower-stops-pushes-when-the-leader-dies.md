# A new leader flooded a slow follower with copies of one append

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** The leader died while one follower was 7 s behind on a slower link. Pushes failed for over 20 s, and the new leader took over 1
GiB.

**Cause.** Raft sends a probe again at every heartbeat, and sizes it without its packs. Each copy held up to 32 MiB, and the entry that the quorum
needed queued behind them all.

**Fix.** The sender drops an append that repeats the last one, until that has had time to arrive at 8 MiB/s. The time doubles with each repeat.

**Cost.** A large probe that is really lost is sent again up to 4 s later. Appends without packs do not wait.

**Test.** `TestAProbeWithSideloadsIsNotRepeatedWhileItMayBeOnItsWay`.
