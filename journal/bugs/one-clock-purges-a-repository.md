# One machine's clock purged a repository, and expired new branches

**Found by** a model testing from outside, with a library that skews a process's clocks. It is a loss, and 0.5 has it too.

| How it showed | Cause | Fix |
|---|---|---|
| A machine's wall and monotonic clocks leapt 15 days while a peer was paused. | Cluster time counted on by the monotonic clock without limit. The leap fired every scan before the next comparison had ended. | A node looks at that clock twice a second. After a step of over 10 s, nothing ages until it has compared again. |
| Two nodes shared a machine whose clock was 15 days fast. | Any two votes that agreed were decisive, and the neighbour answers first. | Each zone has one vote, if three or more are left. |
| A repository was deleted through a node that had just started, with a clock 15 days slow. | Until its first comparison, a node stamped by its own clock. | It compares before it is ready, and the deletion takes a checked stamp or fails. |

To stop counting a minute after each comparison would be simpler. But a leap could then age things by that minute, and a node that is cut off would stop ageing anything.

**Cost.** A leap can still age things by 10 s. A node that reaches only its own zone cannot check its clock, so it takes no writes once its last check is old. With one or two zones, nodes that share a clock can still outvote the rest.

**Test.** `TestALeapOfTheMonotonicClockAgesNothingButItsSteadyRunDoes`, `TestTwoNodesOfOneZoneDoNotOutvoteTheOtherZones` and `TestARepositoryIsNotDeletedByAClockThatNoOneHasChecked`.

**The fix brought a bug,** which a model testing from outside found. With a zone down, one fast node cast its own zone's only vote, and the tie let it mint a token that lasted 15 days.
A node that sides with the other zone now breaks a tie (`TestATieOfTwoZonesIsBrokenOnlyByANodeThatSidesWithTheOther`).
Gateways' zones also counted, so three replicas in one zone refused every push while gateways elsewhere were away. Only replicas' zones now count (`TestReplicasOfOneZoneTellTheTimeWithoutGatewaysElsewhere`).
