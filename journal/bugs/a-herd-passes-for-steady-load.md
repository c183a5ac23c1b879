# A herd of first pushes passed for steady load

**Found by** `scripts/bench bystander`. Beside 3,000 first pushes of another token, a bystander's p99 rose about ninefold, and was worst in the herd's last seconds.

**Cause.** A credential's window opens for the rate at which it usually begins commands. Each of the herd fetches and then pushes, so it begins a command whenever one is served.
After three seconds that was its usual rate, which opened its window, which raised the rate. With a least window of 1 place, a log showed it near that for three seconds, and then at 25 to 55.

The window also opened by a quarter of a place for each quick request. Requests come in runs of one kind, so a run of cheap ones opened it to 50 places for the pushes that followed.

**Fix.** The usual rate counts only while the backlog has been no more than four seconds of it. A quick request opens the window in proportion to the time that it took.

| Three nodes of one core, one run each. Alone, the p50 is 9 ms and the p99 27 | p50, ms | p99 | The herd's last, s |
|---|---|---|---|
| Before | 56 | 257 | 5.8 |
| A least window of 1 place for each core, and not 4 | 47 | 265 | 4.9 |
| The usual rate bounded | 35 | 132 | 8.2 |
| And requests under 0.5 ms not measured. That raised the baseline | 56 | 211 | 10.1 |
| **The usual rate bounded, and opening in proportion** | 31 | 120 | 5.8 |
| That with 3 places; with 2 | 30; 28 | 108; 158 | 8.4; over 7.5 |
| The usual rate bounded, with 1 place | 24 | 87 | over 14 |

**The aim of three times is still missed,** at 4.4. Twelve of the herd's requests keep the one leader's core busy, and a leader serves in order of arrival. Only a window so small that
the herd takes over twice as long comes near the aim. What is left is to order the leader's work by credential.

**Test.** `TestAHerdThatBeginsMoreCommandsDoesNotPassForSteadyLoad`, in which the bystander's p99 was 4.4 s. No test shows the second cause.
