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
