# Outvote a wrong clock, and fence a sleeping node

## Problem

Every age was the difference of two wall clocks: that of the node which stamped a record, and that of the worker which
read it. With one node 15 days slow and `--ttl 14d`, a branch pushed through that node was deleted within seconds.
`scenarios/testdata/wrong-clock.txtar` showed it. The same subtraction ended grace periods, expired hints, tokens and the
ref log, pruned downloads in the bucket, and decided whether an index entry belonged to a push that was still under way.

A node's copy of the rules was trusted in the same way. `operations/policy_test.go` freezes a node, forbids force-pushes and
revokes two tokens, and leaves 17 requests in the node's sockets. On waking it rewound 13 of 16 branches, and made a new
administrator's token for a revoked one.

## Options for the time

| Option | |
|---|---|
| Count epochs | Clients could make them advance, and they stand still with no workers. Not built. |
| A time in the root group, advanced by the lesser of two nodes' elapsed times | It falls behind the time of day with each outage, so the ref log would need a second clock to show. Letting it catch up makes whatever was stamped just before the jump look old. Not built. |
| Have the shard stamp records | The shard would have to know where in a value the time is, and its leader may be the node that is wrong. Not built. |
| The median of three wall clocks, and an interval when only two answer | Chosen. It writes nothing, and costs each node two small calls in an epoch. Clocks that are in step are left exactly as they are, so hints keep their order. |

A median does not help a suspended machine, whose monotonic clock has stopped too, until it next compares. So a swap names
the epoch of its comparison, and meets a floor as a pack does.

## Options for the rules

| Option | |
|---|---|
| Ask the root group on each push | A round trip, and no pushes while that group is down. Not built. |
| A lease on the catalog | It trusts a clock, and also stops pushes with the root group. Not built. |
| A swap names the revision that permitted it, and a restriction raises a floor | Chosen. A push pays a few bytes, and one more lookup of its credential in memory. |

The price is that a restriction needs every shard before it is acknowledged. It is saved, and obeyed by every node in touch, without them.

## Testing a wrong clock

A setting that only package `clock` obeyed would pass whatever code forgot to use that package. So the binary under test is
built with an overlay that adds an offset inside `time.Now` itself.

## Left

A cluster of one node has only its own clock. Two wrong clocks of three win the vote. If one node of three is down and another
*restarts* with a fast clock, stamps are in the future until the third is back: nothing is lost, but those holds stay until
then has come, and tokens with less to live than the error are refused. No test suspends a real machine; the floor is tested
in the stores' contract, and the comparison in `clock`.

A node that wakes can still answer *reads* for a revoked token, until any reply from a shard or the root group has reached it.

## Finer points, as built

A node that has heard no other clock ages nothing and updates no ref, unless it is the whole cluster.
