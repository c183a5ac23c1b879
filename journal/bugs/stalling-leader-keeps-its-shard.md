# A leader that keeps stalling was replaced only by luck

This was new in 0.5: under 0.4 a leader that was merely slow was replaced.

- **Found by** moving `TestALeaderStarvedOfCPUIsReplacedAndNoPushIsLost` onto the simulated clock, after it had failed once on a busy machine. It stops a shard's leader for 80 ms of every 100.
- **How it showed.** In three games of three, that node still led after 30 s. Nothing was lost. In the two that we read, the median write took 41 and 44 ms, the p99 171 and 196, and the longest 0.2 and 1.6 s.
  With real processes the test passed in 18 to 75 s, where it waits two minutes.
- **Cause.** A peer's lag is the mean of its replies. A push makes several calls in a row, and those after the first fall in the 20 ms when the node runs.
  So the mean was 13 to 14 ms. That is [slow, but not very slow](../slow-leaders.md), which here began at 23.
- **Fix.** A peer is also very slow if it is late in 24 rounds of 32, with [each reply weighed by its wait](../slow-leaders.md#lags-that-a-mean-hides). It then serves a probation, so the lead does not go back.
- **Cost.** A busy leader that stalls for most of three seconds, while its followers do not, now loses its place. That has not been run on many full machines.
- **Tests.** That test and `TestMatrixOfStallingLeaders`, which have lost their marks, and `TestAPeerThatKeepsStallingIsVerySlowAndOneThatStallsNowAndThenIsNot`.
