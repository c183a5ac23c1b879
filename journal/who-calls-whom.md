# Who connects to whom

**Problem.** A gateway calls the leader and a follower of each shard, the owner of each branch, and the nodes that hold each
entry of the index. So under load every node connects to every other. At 1,000 machines that is a million connections. We had to
choose between that full mesh and relays before tuning round trips, since a relay costs a trip and a direct call costs a peer.

## What each costs

Both ends together, over loopback with mutual TLS, on four threads of a busy machine. Three runs each.

    go test -run xx -bench IdlePeers -benchtime 1x -cpu 4 ./internal/cluster/rpc
    go test -run xx -bench PeersOrRelay -benchtime 30000x -cpu 4 ./internal/cluster/rpc

| | |
|---|---|
| To make a connection, and send one pack | 1.8 to 2.4 ms of CPU |
| To hold it afterwards | 111 to 114 KiB |
| A call of 200 bytes, to one of 32 peers | 28 to 31 µs |
| The same, to one of 1,000 | 36 to 39 µs |
| The same, through a relay, with 32 peers at each hop | 63 to 66 µs, and a second round trip |

## Options

| At 1,000 nodes, by arithmetic | Peers of a node | Its memory for them | Trips for a call | CPU for a call |
|---|---|---|---|---|
| **Full mesh** | 999 | 110 MiB | 1 | 1 |
| A grid: along the row, then down the column | 62 | 7 MiB | 2 | 1.7 |
| Enter each shard by its leader alone | 330, and a leader has 999 | 18 to 73 MiB | 2 for whatever the leader does not hold | between |

A relay could win its cost back by batching, if many calls shared each link. They do not. At the whole target a node of 1,000 makes
about 70 calls a second, so even a grid's links would each carry two or three a second.

## Chosen

**The mesh.** A call costs about a quarter more with 1,000 peers than with 32, so a push's cost stays nearly flat. **A node's connections
do not:** they grow with the cluster, to about 2,000 sockets and 110 MiB. We take that over doubling every trip. A node keeps 1,024
peers and drops the idlest. An operator who wants fewer can give the gateway role to fewer machines.

What a mesh must avoid is paying for its connections again and again. Both changes below follow from arithmetic, and were not run at that size.

- **Handshakes.** A connection was closed after two idle minutes. At a tenth of the target, a node of 1,000 calls a given peer about
  that often, so two calls in five would have begun with a handshake. It is now kept for 30 minutes. One for large messages is kept for a
  minute, and not ten seconds.
- **Keep-alives.** Go probes an idle socket every 15 s, which for 2,000 sockets is up to 270 packets a second, more than the calls themselves.
  It is now once a minute.

**One kind of read is still relayed.** Every advertisement reads trunk, so that one shard would get calls in proportion to the whole cluster's
load. There a relay does batch: all who wait at it share one read. Relays begin at 48 gateways, and used to begin at 24, where they cost every push a trip
that trunk's leader had no need of. We did not measure where between 24 and 1,000 the line should be. Each gateway now keeps to one relay
while that is healthy.
