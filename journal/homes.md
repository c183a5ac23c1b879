# Build a push where its branch's packs are

## Problem

Checking a push reads every pack of its branch. Each new object is looked up in all of them, and the parent's
root tree is a chain of deltas that runs through all of them. A branch in the benchmark has about five. A gateway
chosen by the load balancer has none of them cached, and in a large cluster none on its disk, so it fetches them
one after another. We saw it as CPU per push nearly doubling from three nodes to nine on one machine.

## Options

- **A Bloom filter per small pack, in the record.** It spares the failed lookups, but not the chain of trees,
  which touches the same packs. Not built.
- **Store the root tree whole, as well.** That adds bytes to every push and fetch, and files that a branch
  edits twice still chain. Not built.
- **Forward the whole push to one gateway per branch.** A forwarded push whose reply is lost must be tried again
  locally, and a paused node may then apply its copy much later: one push, applied twice. Rejected.
- **Forward only the building.** The gateway screens, sends the record and the pack to the branch's *home*, gets
  back the location of a durable pack, and swaps the record itself. A paused home can leave only an orphan. The
  home gives no reasons when it fails; the gateway then does the work, and finds them.

## Measured

One 8-core machine, generator included; 128 clients, 5,000 users, 10,000 idle branches, 18 s after a warm-up,
runs alternating (`scripts/bench peak` with those flags). Commit `face4db` builds at home at every size; its
parent never does.

| Nodes | | Server CPU, ms per push | Pushes/s |
|---|---|---|---|
| 3 | where it arrives | 3.42, 3.53 | 1,934, 1,852 |
| 3 | at home | 3.60, 3.49 | 1,820, 1,871 |
| 9 | where it arrives | 6.49, 6.22 | 1,046, 1,082 |
| 9 | at home | 5.00 (one run) | 1,325 |

We expected a gain on three nodes too, from the warmer cache of objects, and were wrong: there every pack is on the
gateway's own disk, and the hop costs what it saves. So homes are used only once there are more nodes than replicas.
Shared lines never go home: every gateway caches them, and trunk would swamp its own.

## Second round: the home is a member of the shard

Counting calls (`coppice_rpc_calls_total`; see [scaling out](scaling-out.md)) showed three faults in the design above.

- **Homes by slot were uneven.** 1,024 slots hashed over 141 gateways is 7 each on average and about 15 at most, and a
  cluster goes at the pace of its busiest node. The 12 nodes that each writer sent packs to were hashed too. We worked this out
  and did not measure it apart. Now a shard's members share its branches by name, and keep its small packs.
- **The gateway read the record only to send it to the home.** A member has a copy. It may be stale, but the swap is
  conditional, so the home builds on it if it shows the tip that the pusher expects, and returns it with the pack's location. The
  same goes on three nodes, where the gateway is a member. Screens fell from one a push to one in 15, nearly all deletions.
- **A fetch read 1.7 packs from afar, one after the other,** and a whole branch reads five. The home now answers a fetch of one
  branch if the answer is under 128 KiB and needs nothing of the caller's view. Each gateway sends a branch's home only its share of
  1,000 fetches a second, or a branch that everyone fetches would swamp it.

We also thought of answering a fetch from the record that its listing had just read, which would save one more trip. A proxy may
carry two commands of one user over two connections, and then the record could be older than the listing. Rejected.

The price of packs that stay with a shard: when a node dies, its small packs are copied again from two nodes and not from
dozens. In return, two nodes that die together seldom share any.
