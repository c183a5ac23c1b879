# A small fetch in two trips and one call of its own

## Problem

At the target there are five fetches by name for each push, so they are most of the load. On 24 machines a packet between nodes cost about
75 µs of CPU, and the machines were full. Each call that a fetch made therefore slowed every push. A fetch took these steps, in series:

| Step | Trips | Why |
|---|---|---|
| read the tip | 2 | the gateway called the leader, and the leader a follower |
| write the view | 1 | only once the read had shown which ref was meant |
| call the branch's home | 1 | for the pack |
| read the record again, at the home | 1 | a fetch names only an id |

Beside those it read the seal, through a relay. That makes five by the code, and we measured 6.0 on 27 nodes, where batches also waited for each other. If the fetch
reached another node than its listing had, it asked the index and then read the packs one by one: 9.2 trips.

## Who reads the record, and what comes with it

| Option | Trips | Calls of its own | |
|---|---|---|---|
| The gateway reads the tip, and later the home answers from a copy of the record | 2 | 3 | Not built. A gateway's reads are spread over all shards, so few share a batch. |
| The gateway asks the leader for the record, and at once the home for its term and newest packs | 1 | 2 | Not built. To find the client's commit a fetch opens the pack before as well, so twice the bytes travel, and each fetch is planned. |
| The leader lists, and sends the packs | 2 | 1 | Not built. Leaders are a third of the machines and the busiest, and would send every pack. |
| **The home lists, and sends the answer to the likeliest fetch** | 2 | 1 | Chosen. A home's reads all go to one shard, and so are shared. It plans once for all five fetches. |

We took the second trip to save the call, because the figure that counts is a push's wait. On 24 machines 92% of all packs were sent from
bundles, fetches of trunk included, and the mean `fetch` command fell from 20 ms to 1.2.

The price is bytes that no one wanted: a client that is up to date, shallow or partial still has the bundle sent to its gateway. So a
bundle is sent only for 30 s after its push, and not to a gateway that has just had it.

[Earlier](homes.md) we refused to answer a fetch from the record that its listing had read, since a proxy may reorder two commands. That
was while a fetch named its ref. Now it names an id, and no record with that tip is too old, except by the grace period.

## Writes to views

These were the largest kind of call, 22,400 a second. None can be skipped: each fetcher is another user, with a token that may push.

| Option | |
|---|---|
| Do not wait for the write | A lease through another gateway is refused. `TestAFetchByNameWaitsForItsWriteToTheView` fails for it. |
| Keep the last second's writes on one node, which every advertisement asks | It would save the most calls, and make one machine a hot spot for the whole repository. Not built. |
| Remove the guessed name if it does not exist | The removal can cancel the entry of a push that is creating that branch. Instead an absent ref takes no place. |
| **Start the write beside the read, and let it wait for another call on a busy link** | Chosen. |

A listing's reads wait in the same way. We first built that for the seal alone, in package `view`. It moved into the ref store's
batcher before it was committed, where the homes' reads share it.

| Calls for a push and its five fetches, 24 nodes on one machine, 800 pushes/s | All | `refs.read` | `hints.put` |
|---|---|---|---|
| Nothing waits | 39.0, 35.5 | 11.5, 9.5 | 7.7, 7.8 |
| Reads wait up to 10 ms, and writes up to 40 | 29.7, 27.6 | 6.0, 4.6 | 7.4, 7.7 |

Those are two runs each, on a machine too busy for their waits to mean anything. At that rate the links to views' owners are mostly idle, so
writes gain little. On 24 machines at 3,000 pushes/s, one run of `fec3da0`, set to judge no peer slow, made 23.6 calls for each push. A run before this work made 28.2, and
`hints.put` fell from 7.5 to 6.1. The two differ also in reads, commits and the number of branches. A later run made **21.6**, and an
overloaded one 22.4. We raised the waits to 20 and 60 ms after those. By a model of the links that saves about two calls more, which we have not measured.

## Trips

One run of `adbd9b3`, by `SECONDS_EACH=8 scripts/bench trips`. It includes the new reads and commits, and the waits were 10 and 40 ms.

| Trips in series | A push | A fetch, on one connection | A fetch across nodes |
|---|---|---|---|
| 3 nodes, [before](counting-trips.md) | 5.6 | 3.6 | 5.2 |
| 3 nodes | 3.2 | 1.1 | 3.2 |
| 27 nodes, before | 8.3 | 6.0 | 9.2 |
| 27 nodes | 5.2 | 2.1 | 4.2 |

An advertisement reads the refs of the node's copy of the view beside the view itself. Behind a balancer a node sees few of one user's pushes,
so an old copy is usually wrong, and wastes a call to another shard. A copy is therefore used for 2 s, or for as long as it is kept if there
is only one shard, where the guess shares trunk's call.

## What is shown must not depend on a slow machine

- An advertisement gave up on the view, and on any shard, after 750 ms. Now it waits for as long as the peer is alive. We suspected that
  limit when a stale clone once uploaded one commit too many. We were wrong: an old copy of trunk's record had hidden the commit (`5f9b50e`).
- A hedged read of a view could settle on the two owners that had yet to get a fetch's write. It now waits for the first owner.
- Once each node judged slowness for itself, an overloaded run left a pusher's own branch out three times. The likely cause, which a test
  reproduces, is a writer that passes over an owner while a reader still trusts it. To wait for a slow owner would put one advertisement in
  nine at its pace, on nine nodes. So a client demotes the owner first (`hint/demote.go`).

One client's demotion costs every reader of that owner's views a second trip. In the overloaded run, reads of views rose from 1.0 to 1.4 a push.

Two gaps remain. A fetch's write that reached only the first owner just before its demotion is missed until the other copies arrive, which
takes 0.25 to 5 s. And a node that is silent for long enough to count as down is passed over without being told.

## CPU, and many tags

Three nodes held to three cores of a busy machine, 32 clients without pause, 8 s, one run each. A fetch's cost is the difference that five to a push make.

| ms of CPU for a default fetch | No tags | 2,000 annotated tags |
|---|---|---|
| Before this work | 0.71 | 1.27 |
| `6c23235`, with other savings in HTTP and the collector | 0.56 | 1.07 |

With 2,000 annotated tags, a tenth of a node's time in requests went to asking of each tag whether its commit was being sent. The tags are now
ordered by what they point at, so a small fetch looks up its own few objects. The listing itself, about 4,000 ids, cannot be made smaller,
and writing it is the largest cost that we could see.
