# What limits a large cluster

## Problem

The design has nothing repository-wide on a push's path, so we expected a straight line from 9 machines to 141. We
got 1,225 pushes/s on 9 and 7,260 on 141 (`docs/performance.md`). These are the causes, in the order that we found them.
The machines have two cores, and their network is a tunnel that takes about as much of those cores as Coppice does, so
each message is dearer than on real hardware, and the number of messages is what counts.

## Trunk is repository-wide after all

Every advertisement reads trunk's tip. Gateways share a trip among waiting requests, but with 72 gateways few wait at any
one. Trunk's leader served 128,000 reads where other leaders served 30,000.

| Option | |
|---|---|
| Show trunk from a cache | A reader could see it go back. No. |
| Show it only as `.have` | Leases and "fetch first" on trunk would then depend on load. No. |
| Relay reads through other gateways | The relays get the same calls, and still need a gap to share them. Not built. |
| **The leader asks for a gap** between a gateway's reads of shared lines | Costs an advertisement up to 40 ms, only while the leader is swamped. |

We expected the gap to lift throughput, and it hardly did: 5,130 to 5,320 pushes/s on 72 machines, one run each, with a
change to views in the same build and fewer clients (1,152 against 1,800). The machines were nearly full already. We
keep it because it is what bounds the leader's load. At 40 ms and 1,000 gateways that bound is 25,000 calls a second, which
a small machine cannot serve: a cluster of that size should have fewer, larger gateways.

## Trunk's packs are on three machines

On 141 machines the mean time to resolve a thin pack rose from 10 ms to 40 ms, as each gateway filled its cache of trunk
from the first copy listed. Reads of large packs now take turns among the copies. We did not measure that alone. Three
copies is still three machines for a whole cluster's misses; gateways that read from each other would fix it, and are not built.

## Batching fades

CPU per push in Coppice's own processes went 5.4, 7.8, 8.6 and about 11 ms at 9, 24, 72 and 141 machines. Reads, hints,
Raft entries and fsyncs are all shared among whatever is waiting for the same peer, and with more peers nothing is. From
24 machines to 72, once that has mostly happened, the gain is 88% of linear.

What is left is about twenty round trips a push: two for the view, about three for tips and one for the record, each with a
call from the leader to a follower, one to the home, two for the pack, three to six for hints, and the swap with its Raft
messages. Ways to cut them, none built:

- Screen a push against the record that its advertisement has just read: two fewer.
- Keep a user's view, and the hint of a commit, on the nodes that the push already calls: up to six fewer.
- Take fewer shards than one for every three nodes, so that a view's refs share them.
