# Packs never reached a second zone whose nodes were all judged slow

**How it showed.** Twelve pack nodes were in one zone, and two other zones had one each, both judged slow. Every write
failed for want of a second zone. With eight, repair never copied a pack out of the first.

**Cause.** To be slow cost a node more than to share a zone. So every node of the large zone came before the only ones
that could make the pack durable, and a write stops after nine tries.

**Fix.** While a pack is in too few zones, a node that would add one comes before all that would not, unless it is down
or full. A fallback replica is chosen by the zones that have confirmed, so one silent node does not stand for its zone.
A write still spent all its tries on a large zone that had just failed, so a slow node now comes before a zone that has failed two.

**Cost.** None.

**Test.** `TestAPackAndItsRepairReachASecondZoneWhoseNodesAreAllSlow` and `TestAPackReachesASlowZoneThoughALargeOneHasJustFailed` in
`internal/store/packstore/nodes`.

**Found by** the review of bd82da2.
