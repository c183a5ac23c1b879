# A burst of medium pushes was refused as an outage

**Found by** a model testing from outside.

**How it showed.** Of 120 pushes of 900 KB at once, up to a fifth were told that part of the cluster could not be reached.

**Cause.** A node that was 32 MiB behind got no copy. That counted the copies which writers still waited for, so a burst put every node behind.

**Fix.** Only copies that have outlived their writers count. A node that is behind still gets one if the quorum needs it.

**Cost.** None that we know of.

**Test.** `TestAWriteThatIsAwaitedIsNoBacklogAndOneThatIsDurableIs`, `TestNodesThatAreBehindStillGetTheCopiesThatAQuorumNeeds`.
