# What "healthy" and "ready" mean

## Problem

"Healthy" meant that every node answered and every group had its members. It said nothing of packs. Three nodes were founded in
one zone, two zones were added, and `status` was healthy while every pack was still in the first. When that zone went, none of 58
acknowledged branches could be fetched. Repair would have copied them at its next survey, but nothing waited for it.

"Ready" was set once, at the start. It stayed true on a node that reached no shard, and on one that no peer could call.

## Who proves that the packs are in place

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Degraded while `packs_short` is above zero | The gauge is up to a survey old, so it is zero just after the change. Under load some new pack is always short of its third copy |
| `status` scans the records itself | A scan for each call, and scripts poll |
| The controller scans and repairs, as it scans for a drain | One node reads every shard. Its repairs race with the stewards' for different spare nodes, and the loser's copy stays until the pack goes |
| Each steward reports its last survey when pinged | The proof dies with the process, so a rolling restart waits for a survey at each step. Slots move between shards meanwhile |
| **Stewards strike slots off a set in the catalog** | Chosen. The survey that repairs is the survey that proves, and a slot takes its proof with it |

## Pushes in flight

A scan alone proves nothing: a push that placed its pack before the change can swap after the scan. The pack floor already stops
late writers, so the redundancy check raises it.

The first idea was to advance the epoch in the same write that changes the topology, so that a pack's name would tell which
topology placed it. That is wrong. A node also learns epochs from the floors that refuse it, so one that is cut off from the root
group names packs with a new epoch and places them by an old topology. So the controller waits until every living node knows of
the change, and only then advances the epoch.

A floor for topologies would need no such wait. But it would refuse a ten-minute push whenever any node joined.

Index entries had both gaps too, and a test showed each. Three stand-ins in one zone made a quorum. And with 200 entries just
written by an older topology, every node called itself settled while the two new zones held none of them.

## Result

The same steps by hand, with 58 branches, on a machine whose load average was about 50: healthy 3.6 s after the two nodes were
started, and all 58 branches cloned after the first zone was killed at once. One second of that is the wait before the floors rise.

## Readiness

A node is unready if it reaches **no** shard's leader. If any one shard were enough to fail the check, its loss would take every
node out of the load balancer. For the same reason one bad link does not count once a node has been ready.

Following the guide by hand found two more nodes that were ready and of no use. With every pack node killed, three gateways stayed
ready, and 50 pushes failed. And a node that was removed while cut off from the root group asked its peers to call it back;
they did not know it, gave no verdict, and no verdict counted as success. So a gateway must reach one pack node, and a node is
unready while it cannot follow the root group and a peer that can has a newer catalog. An outage of the root group meets neither test.

Two orchestrators that asked `can-stop` at once were both told yes. A reservation on every question would make a script that only
looks block the rest, so it is asked for: `--reserve`. There is one at a time, which is slower than it need be for a whole zone.

The drain used to end at the first instant with no connection open. Each Git command makes a new connection, so that instant comes
at once. Now the whole drain is served, and a second signal cuts it short, which is how `coppice dev` stops.

## A push larger than the disk

Packs stopped at a reserve, but the file that a push is checked in did not, and nor did the caches. On a disk of 180 MiB, a push
of 120 MiB took its node out of both its groups. The reserve was also a tenth of the disk, which on a small one is less than
the 48 MiB at which members step out. Package `space` now has all of these stop in order.

## Not done

- Damage that no scrub or read has found yet is not known to `status`. A survey that cannot repair a pack below its write quorum
  does begin a redundancy check.
- A node that was removed, but runs on and cannot reach the root group, stops being ready and does not exit. It still serves
  reads to a client that calls it directly, by the tokens that it last knew.
- A redundancy check costs a survey of every shard, and each change of nodes begins another. Its time in a large cluster was not measured.
- A node that lost its disk and was started without `peers` was a ready cluster of one, until [it learnt to stand back](bugs/empty-nodes-found-second-cluster.md).

## Finer points, as built

Each gateway pings two storage nodes a second, in turn, so among 24 a cut link shows within 12 s.

A node is *ready* once it has caught up, and for as long as these all hold:

- It reaches some shard's leader, and some peer can call it back. The first time, every ready peer in its groups must be able to.
- If it is a gateway, it reaches some pack node.
- Its disk takes synced writes.
- It is not cut off from the catalog group while its peers follow a newer catalog.
- Its cluster has a repository, or is called by no other. So a wiped node that founds a cluster by mistake gets no clients.
