# A longer path is not a queue

**Problem.** `scripts/bench trips` adds 20 ms to every link of a running cluster. It gave a push 5.5 trips and a fetch 5.9, where it had given 4.1 and about 3.
A node took a peer's least wait ever for its distance, and all beyond that for queueing. So after any change of route, the cluster passed for short of cores until it was restarted.
Its reads then took the route with fewer packets and more trips, and its timeouts stayed stretched.

| Option | Verdict |
|---|---|
| Start the cluster with the delay | It mends the figure, and leaves the server wrong. |
| The least wait of the last few seconds, as BBR takes | A lasting overload would pass for distance, and timeouts would shrink just when they should not. Reasoned, and not built. |
| Ask the scheduler whether cores are short | It knows only this node's. Not built. |
| Raise the distance only if every reply of 3 s is late by about as much | Chosen. A queue delays some replies far more than others, so overload is judged as before. |

The quickest reply must be late by three times as much as the mean is later still. If a queue is ever that steady, it passes for distance until one round is quicker.
`TestALongerPathIsNoQueueingButALastingQueueIs` has the cases.

`NODES=12 SECONDS_EACH=8 scripts/bench trips`, three times in turn on a quiet machine:

| Trips | `9cc47f3e` | With this change |
|---|---|---|
| A push | 7.2, 7.3, 7.3 | 4.8, 4.7, 4.6 |
| A fetch on one connection | 6.7, 6.8, 6.7 | 4.3, 4.3, 4.2 |
| A fetch across nodes | 9.8, 9.9, 9.8 | 7.4, 7.3, 7.3 |

With queueing held at zero, `48e27d9f` had given 4.3 and 3.2. The rest is probably what exact listings cost, which we did not measure apart.
