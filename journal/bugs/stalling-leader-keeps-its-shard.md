# A leader that keeps stalling is replaced only by luck

**This is open,** and new in 0.5: under 0.4 a leader that was merely slow was replaced.

- **Found by** moving `TestALeaderStarvedOfCPUIsReplacedAndNoPushIsLost` onto the simulated clock, after it had failed once on a busy machine. It stops a shard's leader for 80 ms of every 100.
- **How it showed.** In three games of three, that node still led after 30 s. Nothing was lost. In the two that we read, the median write took 41 and 44 ms, the p99 171 and 196, and the longest 0.2 and 1.6 s.
  With real processes the test passed in 18 to 75 s, where it waits two minutes.
- **Cause.** A peer's lag is the mean of its replies. A push makes several calls in a row, and those after the first fall in the 20 ms when the node runs.
  So the mean was 13 to 14 ms. That is [slow, but not very slow](../slow-leaders.md), which here began at 23.
- **Not fixed.** To weigh each reply by its own wait would find it. It would also find every busy machine's pauses, whose elections the higher limit was meant to end, so it needs a run on many full machines.
- **Tests.** That test, and `TestMatrixOfStallingLeaders` in `make simulate`. Both are marked, which eases a test that 0.4 had.
  At first the mark also skipped the check that no push is lost. Its second reader objected, and that check now always counts.
