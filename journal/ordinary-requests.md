# Judging requests that fail

Both checkers judged only the answers that were given, and asked only that some requests of some users succeed. So both passed 2f65cbc,
where two nodes' restarts stopped some users' plain pulls for ten minutes. The rule `ordinary` asks that requests succeed on a ready node
while every group has a leader. The difficulty is that on crowded cores any one request may meet an election.

| Option | Finds | Why not, or where |
|---|---|---|
| Bound the share of requests that fail | wide outages | Not built. One user in forty who always fails is within any bound that survives elections. |
| Judge every request, if the node's status named the same leaders before and after it | a single failure | `test/promises`. It polls each node's status, and leaves out 5 s after each fault begins or ends. A stall can still break it, so it is not in CI. |
| Repeat the same request, as the same user at the same node, and bound how long it fails | failures that last | `test/faults`. Three failures that span a sixth of the timeout under the same leaders break it. |

The rule alone would still have missed the bug, since no fault stopped two nodes that share no group. `two-apart` does. Against 2f65cbc, on six nodes,
`test/faults` then reported `ordinary` after 26 s, and nothing else: of that run's 5,404 random operations, one listing had failed.
