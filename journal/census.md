# Recovery that does not read every record

**The problem.** Every node that started read every record of every shard, at the half of a core that scans are allowed. A wiped node did so again
for each 50,000 lines. Any join rechecked every pack, and a leaving node cost a whole scan at each look.

Three nodes, one shard, a million branches with a pack each, no load: `scripts/bench recovery`. Each figure is one run. Those from before are of
2f65cbc on five cores of a busy machine, and the others of 32 quiet cores, so the ratios flatter the change.

| Until healthy | Before | At 4534835 |
|---|---|---|
| A clean restart | 38 s | 7.9 s: 4.6 to open etcd, and 3 for digests |
| An empty node joins | 58 s | 1.9 s |
| A wiped node | 554 s | 19.3 s |
| All four restart | | 20.4 s |

## Finding what a node lacks

Only the last was built.

| Option | Result |
|---|---|
| A count and a hash for each slot and node, and list the slots that differ | At 3,000 pushes a second, a node that was down for 10 s has missed 30 packs in every slot. Orphans and replaced packs make a disk differ for an hour more. So under load every slot is listed anyway, and the listing has to be cheap. Once it is, the hashes save nothing that matters. |
| Keys that sort by slot | A listing by prefix would merge 1,024 ranges, and it needs a migration. A node would still decode every record. |
| A row for each pack in etcd | More work for each push, and etcd keeps every key in memory. |
| A scan at the shard, filtered there | No steady cost, but each start still has every shard read every record. |
| **A table in the leader's memory, kept from the log** | Chosen. The table of owners already worked so, and the two now share that code. |

A row has the pack's name, size and nodes, and its line: about 90 bytes. The table is brought up to date every 30 s, and when it is asked. So all of a
ref's pushes in that time cost one read of its old record, on one member. A new leader must first build it. In the last row above, nodes were ready 11 s after their shard served, which we put down to that.

The census is not of one moment. But it sorts by the pack's name, and a page ends between names, so a pack that passes from a lease to a ref to a pin is seen in one of
them. That removed the rebuild's following of leases. Repair now reads the census first, and asks exactly the nodes that it names, where it used to guess and waste a pass.

At first repair dealt with each page before it asked for the next, and so waited for each page's slowest pack. With tiny limits a drain of 40,000 packs then took 97 s, and failed the fault
run `three`. It now gathers up to 50,000 repairs. With no load it drains 2,000 lines a second, mostly in their two swaps.

## What else grew with the data

| Cost | Change | Gain |
|---|---|---|
| Any join began a redundancy check | Only one that lets packs have more copies or zones does. | All of the join's. |
| A member built etcd's index twice, since the checksums' wrapper was put in by a restore | The wrapper is put in its place. | Most of the time to open it, once. |
| It asked for a peer's digest, and then made its own | Both are made at once. | Half. |
| A digest looked each key up | We first spread the lookups over eight cores, which still took 3 s. One pass over the history, in which the last change of a key wins, takes 0.7 µs a row on one. | It came after the run above. It needs about 30 bytes a key meanwhile. |
| The index fetched each partition that differed, from each peer. Under load all differ | The request lists a hash of each set that the node has. | In the test, 1,000 sets are sent for 1,000 missed. |
| A former owner sent its share to every owner, and health waited for that | It asks first. Health waits only for the owners' fetching, unless a redundancy check has begun. | |

**What is left.** A start is still linear in the node's own data: it checks its database and its list of packs, and etcd builds its index on one core. A returning disk is never
believed unchecked, so that stays. The shard scan still reads every record to find orphans and idle lines, but health does not wait for it.

## Finer points, as built

An empty node lists nothing to workers until its first try has ended, since they would copy the same packs more slowly.
