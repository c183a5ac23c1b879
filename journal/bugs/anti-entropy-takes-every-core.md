# After a join, anti-entropy kept every other call waiting

**How it showed.** After five nodes joined five on 8 cores, a round trip took over 100 ms, and the move of one member, which is a chain of small steps, took 12 s.

**Cause.** A node that is not drained has 64 transfers in flight, and answers as many for each peer. Each took a core. And nodes that join a moment apart make one
placement after another, yet the round for the first ran to its end before the last was looked at.

**Fix.** As many calls are in flight as before, but their digests, pages and comparisons share a quarter of the cores. A round ends once its placement is out of date.

**Cost.** On an idle machine with a fast network, anti-entropy can take longer.

**Test.** `TestAntiEntropyLeavesMostCoresToOtherCalls` and `TestATransferEndsOnceAnotherNodeHasJoined` in `internal/store/index`.
