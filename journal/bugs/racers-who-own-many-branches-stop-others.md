# Racers who owned many branches stopped everyone's pushes

**Found by** `BESIDE=owners scripts/bench bystander`, once its set-up no longer waited for Git to compare each ref with each.

**Cause.** Each try of a racer lists its 10,000 refs from the tables, which takes about 40 ms of cores, partly at the leader and in steps that no gate divides. Two at a time for each node kept every core busy.
The bystander's own window then closed, since its requests were slow.

**Fix.** A credential that has a crowd waiting rests after each long query, in proportion to the refs. One that asks for a listing at a time never rests.

| Three nodes of one core, three runs each: a bystander's p99, ms | Alone | Beside a herd | Beside racers | Beside racers who own 10,000 branches |
|---|---|---|---|---|
| 0.5 | 48, 49, 33 | 624, 276, 308 | 168, 44, 50 | misses, and medians of 6 s or more |
| `5c7ce86a` | 32, 25, 48 | 107, 87, 139 | 52, 47, 88 | misses, and medians of 0.7 to 3.6 s |
| With the rest | 55, 48, 156 | | | 166, 76, **220 misses** |

In the last run the host took much of the cores. **The aim of 1.5 times is missed,** and a few racers on each node, who make no crowd, are not slowed. The racers landed 3 or 4 changes, and none before.

**Test.** `TestOnlyACrowdWaitsOutItsRests`, which was not seen to fail, since its method is new. None shows that a long listing uses it.
