# One catalog for a thousand nodes

**Problem.** Every node checks tokens and finds shards with no network call, yet a new token should work
everywhere at once, and the epoch advances every few seconds. Neither may cost a copy of 45,000 tokens, and no
node may heartbeat all the others.

| Option | |
|---|---|
| An etcd client and a watch on every node | A second protocol and port, and no way to learn that a change has arrived. Not built. |
| The leader calls each node | More peers than a node keeps connections to. Not built. |
| Each node long-polls the leader, which reads a log of changes kept in the root group | **Chosen.** The next poll acknowledges the change, and the polls are the heartbeat. |

Ordinary calls ping a silent peer after 75 ms, which would have turned a thousand parked polls into 13,000 pings
a second. So long polls have a connection of their own.

## Tokens

Three nodes on a shared 32-core machine at a load of 100-120. Creating a token through the API, until every node
has it, took a median of 3.3 ms with none and 3.2 ms with 45,000 (200 tries each). With those, the cache is 12 MB,
and a node is ready 2 s after it starts.

The first version trimmed the log by deleting from its very start. etcd walks over deleted keys until it compacts,
so we now trim from the last change. With the first version the 45,000 took 278 s to create, by nine callers; the
load was not repeated, so how much of that was the trimming is not known.

## 200 nodes

`GOMAXPROCS=2 coppice dev --nodes 200`, on the same machine at a load of 100, makes 64 shards and is ready in
17-26 s. Then, idle for 140 s, and sampled from `/proc` for 30 s:

| Node | CPU, % of a core | Sockets | Anonymous memory, MiB |
|---|---|---|---|
| with no member (5): median | 0.6 | 70 | 124 |
| with a shard's member (192): median, and largest | 1.8, 2.3 | 83, 285 | 136, 231 |
| the root's followers | 2.2-2.6 | 218-337 | 167-219 |
| the root's leader | 4.3 | 589 | 211 |

The leader took 40 polls a second. A token reached all nodes in 82-94 ms in one run, and 0.15-2.7 s in the other.

**At 1,000, extrapolated and not measured:** 200 polls a second, and if the leader's 2% over its followers grows in
step, about 12% of a core. It holds a thousand more sockets, each with a 64 KiB buffer. Shards stay at 64, so a
member's costs do not change.

**What does grow** is not the catalog. Each shard's steward lists the packs of every node, which would explain 64 of an
ordinary node's 70 sockets, and 200 more on a steward. At 1,000, that is past the 512 peers that a node stays
connected to, so each listing pays a handshake. And for the first two minutes, while nodes compare hints, the
median node had 290 sockets.

**What failed.** 200 pushes a second, spread over all 200 cold gateways, nearly all timed out. The machine was
saturated and gave the servers 9 cores. A small repository's listing also asks all 64 shards, over connections
that were yet to be made. We did not separate the causes, so this run says nothing about 200 nodes under load.

## Later: surveys, connections, and 200 nodes under load

The figures are in [docs/performance.md](performance-runs.md#from-200-nodes-to-1000).

**Whom a survey asks.** It must find copies that are missing, and copies that nothing names.

| Option | |
|---|---|
| Every node, as before | 64,000 calls a round at 1,000 nodes. They were paced, so a round took over five minutes; and each join began them all again. |
| Each node checks its own packs against the records | The same pairs of shards and nodes, from the other end. And a pack's name does not say which record to read. Not built. |
| A fixed number of nodes at a time | One scan of the records for each batch, and no pack's copies all in view. Not built. |
| **The nodes that had the shard's packs last time, and 16 others in turn** | Chosen. A node that no record lists can have only orphans, which can wait. |

A pack on a node that was not asked waits one survey more. An idle node of 200 now has 46 sockets, where it had 83.

**Ranking** sorted every node twice, for each of 65 duties every two seconds and for each of 4,096 shelves at every join. It now
keeps the best few of each zone: 30 µs for 1,000 nodes, from 217 (`go test -bench Rank ./internal/cluster`, busy machine).

**Connections.** We meant to cap peers at a few hundred. But a gateway calls every home and every holder of hints, so most
pushes would then pay for handshakes, at about 2 ms each. We kept the cap at 1,024 and made connections cheaper. Each end had a 64 KiB
buffer under TLS, which has one of its own. Without it the two ends hold 114 KiB and not 242 (`go test -bench IdlePeers
./internal/cluster/rpc`). A 20 KiB call cost 123-138 µs against 127-146, and with 32 callers 96-103 against 89-102 (three runs each, busy machine).

**Load.** Our first try failed as the one above had: 500 pushes a second at cold nodes, on ten cores of which idling took four. Most
errors were the generator's own dials and writes timing out. With twenty cores, a gentle start and the generator given priority,
300 a second went through with none missed. We changed these together, and did not separate them.

## 100,000 repositories

**Problem.** Each edit encoded every repository twice and decoded it once, so a new one took 17 ms among 100 and 85 ms among 2,600. Each node then copied the whole map.
A new token searched all others for its name, its answer searched all repositories, and so did each look-up by id.

| Option | |
|---|---|
| Keep the map, and encode only what is edited | Every node would still copy 100,000 entries for each change. Not built. |
| Keep repositories outside the State, as credentials are | A request could no longer judge by one moment of the catalog. Not built. |
| **An immutable radix tree,** by name and by id, whose draft copies a repository when it is first read | Chosen. Editors still change what they read in place. |

With no network or disk, a repository makes 461 allocations among 100, and 481 among 100,000. A token makes 81 at both sizes (`go test -bench Additions ./internal/cluster/catalog`).
Only an edit that changes the cluster's keys still visits every repository.

**What still grows:** an edit encodes every node and shard; a revocation walks all credentials; and a shard's owner walks all repositories when it looks for queues or for refs that expire.

## Finer points, as built

The controller replaces first the members that are dead, then those that are leaving, and then any whose replacement spreads zones or load better.
