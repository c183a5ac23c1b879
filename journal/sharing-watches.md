# Let a node's watchers share one reading of the log

Every consumer of ref events used to poll each shard itself. The leader then opened a view and read all the new log
for it, fifty times a second, even if none of it matched the consumer's prefix. No push waited for a watcher, but a
CI system that opens a stream for each job would have taken the leader's cores.

Now a node has one *feed* for each shard and repository that is watched. It polls at most every 40 ms, unless it is behind,
and keeps its last 32 replies; watchers pick their own events out of those. A watcher that is behind the feed, or has a
cursor that no shard has yet borne out, polls as before. So the feed decides nothing: cursors and their order are unchanged.

## Numbers

Three nodes and the generator on 10 cores, `coppice bench --files 2000 --rate 1000 --users 2000 --fetches 0`, a fresh
cluster for each run, and streams spread over the nodes. The figure is the share of the nodes' CPU profile (6 s, one
run each) that is under a function of the watch or the event stream. It leaves out what they add to the scheduler and collector.

| Streams | Each polls (`05aa3e7`) | Shared |
|---|---|---|
| 1, on a quiet prefix | 0.05% | 0.2% |
| 100, on quiet prefixes | 3.2% | 0.7% |
| 1,000, on quiet prefixes | 22% | 4.1% |
| 10, each taking every update | 6.0% | 2.4% |

A lone watcher costs a little more, since the feed brings the whole repository's events. An event can also be 40 ms later.

## What misled

CPU per push first seemed to rise by a quarter with 100 watchers. Those runs followed each other on one cluster, and a last
run with no watcher cost more still. On fresh clusters it went from 3.4 to 5.3 ms with no pattern, as the machine was crowded
(a load average of 50 on 32 cores), and p99 was worse. Hence the profiles; p99 was measured later, with [the ref log's](ref-log.md#measured).

Sharing at the shard's leader was considered, and not built. It would leave a call and a barrier for each watcher's poll.

## Finer points, as built

A cursor is a place in each shard's log, and is refused once that shard has been recovered.
The restore of a backup gives places out again too. So each run of a member puts a random number in the log with its first
swaps, and a cursor is refused unless it has the number that the log has at its place.
Where a slot has arrived in a shard's log, the stream first waits for the earlier changes from the slot's previous
shard, which keeps each ref's updates in order. That needs a first cursor which no move of a slot straddles. So a new
watch asks every shard for its place twice, and again until the two rounds show every slot at rest. It also waits
until its node has heard of every shard that a slot has been at.

A node's watchers of one repository share one poll of each shard, through a *watch multiplexer*. A watcher that falls
behind polls for itself. From 12 shards on, only a few relays poll the shards, and any other node fills all its multiplexers by one call to a relay.
