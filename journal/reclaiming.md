# Finding garbage without looking at everything

## Problem

At the target, 259 million packs a day are made and nearly all soon die, among 3 million branches that mostly do not
change. Tests run with a grace period of seconds. A collector that reads every record each period cannot do both.

## Decision

Whatever makes work says so. A push nudges a worker when its line is due a merge. A deletion, a force-push or a merge
leaves a hold, and holds are a range of their own, so the sweep reads only what is about to be reclaimed. In twenty
minutes of churn the sweep found 62 GB, and the survey for orphans 10 MB.

So the survey, which reads everything, can be slow. It rests for a time set by how many items it saw, and not by how
long it took: a timed duty cycle would rest longest just after a hung node had made it slow, which is when it is needed.
With workers, a push cost 0.12 ms more CPU than without ([figures](performance-runs.md#churn)).

## Repair: same name or new name

Rewriting a pack under a new name would make repair the same mechanism as merging, and leave no stray copies. But it
writes three copies to restore one, and keeps the old ones for a grace period: losing one node of four would briefly
double three quarters of the data. We copy under the same name. We did not build the other.

The price is that no one may delete a single copy of a live pack. A worker that judged a copy surplus, and paused, could
delete it after a repair had made it count again, and no floor covers that. So a leaving node's disk never empties, and
its drain is judged from the records instead.

## Refilling an empty disk

A refill listed the packs that it lacked, and copied eight at a time. Under churn some were reclaimed before their turn, and a
pack that no node has may be reclaimed or lost, so it scanned every record again to learn which. It now lists *lines*, takes 64 at a
time, and reads each one's record just before copying, and again after a failure. The 37 s that the fault checker once saw, on another
machine, did not recur here even with the old code, so the tests count scans and not seconds.

## What we got wrong

- **Eight calls at a time** seemed a fair way to yield to pushes. On an overloaded machine, where a swap took most of a
  second, overdue holds reached 11,000 in two minutes and the disk ran away. Reclaiming must keep up most when calls are
  slow, and its calls only wait, so it now runs 64 (`e9801c6`). The later run was on a quiet machine, and does not prove it.
- A sweep that ran in the middle of a survey made its packs look like orphans: 1,750 in two minutes, deleted twice.
  Harmless, but it hid the real number.
- Directories are often empty for a moment between one branch and the next. Marking at first sight marked 809 markers to
  remove 50. A marker must now be unused in two rounds.
- Raising the names floor could turn a push whose reply was lost into "outcome unknown", though being fenced proves that it
  was not applied (`ef51597`).
- Renewing every shared line's hint with the time of day reordered them, and could push trunk's out of the 256 that
  readers look at.
- Repair counted listed nodes as copies. A pack written with a stand-in lists four, so when one of them left there were
  still three and nothing to do, and the node never drained. The fault checker found it. A departing node is now dropped
  once, and only once, three others are known to hold the pack.
- Two minutes of churn crashed every node at once. Pebble 2.1.7 panics when a merge operator deletes a key that was merged
  over a value, which the first expired removal of a hint did (`c550d94`). No shorter test had got that far.

## Checking the fence

The Spin model has 4.8 million states, and fails without any one of eight safeguards. The real code is run with a gateway,
and then a worker, paused for longer than the grace period at each of its calls. We then broke the code in seven ways. Three
of those passed every test: no lines floor, deleting the pack of a Writing hold, and not renewing trunk's copy. The pack
floor or a steward happened to cover for each. They have tests of their own now, in `fence_test.go`.

## Repair counted copies, and not zones

The fault checker lost three acknowledged branches on 24 nodes (`make faults SEED=201 ONLY=twenty-four`). A write goes on adding
stand-ins until two zones have confirmed it, so with two zones unwell a pack could end with five copies in the third and one outside it.
When that one's node was removed, repair saw more than enough copies and dropped it. Then the zone was wiped. We infer those steps from
the logs, where every node that listed the lost packs was in one zone. We had thought of zones as the writer's business alone.
Now a node that is going stays listed until the others are in enough zones, repair spreads any pack that is not, and `coppice fsck` reports it (`d32e85a`).

## Finer points, as built

If a pin is overdue, the retirement loop hides its line meanwhile, so that no fetch by id finds it.

Most loops run once a *tick*: a quarter of the grace period, within 1 to 30 s. Retirement runs four times in a grace period, the bucket's scan once, and the
look for room every 10 s. The pack and clock watermarks trail the epoch by the grace period, within 5 to 60 s.

A
shard scan asks the nodes that had the shard's packs last time, and a few others in turn, which can have only orphans.
So its calls follow the data, and not the size of the cluster.
