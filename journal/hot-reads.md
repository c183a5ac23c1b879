# What every request asks of one node, and what one request asks of every node

**Problem.** On 24 machines, trunk's leader and one follower served three times the calls of other nodes. When either was short of CPU, a read of
the seal took 300 ms on every node. Hints were a third of all calls, and fetches rested up to 150 ms to share them. A plain `git fetch` made four calls for each shard.

## Two reads that cannot go

**Trunk, for a caller who may move it.** Git asks before it names a ref, so an agent's push looks like `git push --force-with-lease origin HEAD:main`.

| Option | Why not |
|---|---|
| Show an old tip | It breaks I4. A force-push back to that tip says "up to date", and does nothing. |
| Leave trunk out, and accept a fast-forward with a zero old id | From a detached HEAD, Git refuses `HEAD:main` by itself. A lease says "stale info", and sends nothing that could leave a hint. |
| Show it with a zero id | A lease still fails, and one that means "only if absent" would land. |
| Have trunk's writers tell every shard, or every partition of the index | One dead shard would stop trunk. If trunk's majority alone may acknowledge a write, only that majority or a clock can vouch for a read. |
| Read from any two members | A follower that has an unapplied write must wait for the leader. With seven landings a second and a slow leader, it nearly always has. |
| **Leave it out only for a token that may change no listed ref** | Chosen. Such a push makes two calls fewer. `--all` then asks to create trunk, which is answered as for a tag that is there already. |

**The second read of the seal,** for `include-tag`. We looked again for something that ties a fetch to its listing. Git 2.39 and 2.56 echo nothing of the listing,
and `clone --reference --single-branch -b x` can ask in the same words as `fetch origin x:y`. A connection is no proof behind a proxy that pools them.
So the generator's fetch still takes two trips. It always sends `include-tag`, which Git's `fetch origin x` does not.

## Each change

A *unit* is a push and five fetches. "Quiet" is three alternating runs of `scripts/bench calls` on 12 nodes at 800 pushes a second, on 32 cores of their own.

| Change | Before | After | Where |
|---|---|---|---|
| Reads of trunk rest for up to a trip, and back off (`3438f256`): reads at its leader, in thousands, beside 9 at the others | 43, 43, 39 | 37, 30, 36 | quiet, 10 ms apart |
| The same: calls for a unit | 19.7, 19.5, 18.1 | 19.0, 20.3, 18.9 | |
| The same: push p99, ms | 98, 296, 769 | 97, a miss, 120 | |
| A push's entries go to one replica (`e2170aa7`): writes to the index for a unit | 5.2 | 4.5 | quiet, but two sets of runs |
| Riders and the inbox (`7820e385`): calls for a unit | 20.7, 20.6, 20.9 | 19.8, 20.0, 19.7 | quiet |
| The same: CPU for a unit, ms | 16.5, 15.6, 15.6 | 15.4, 15.2, 15.3 | |
| The same: fetch p50, ms | 40, 40, 39 | 29, 27, 28 | |
| The aggregator (`67414479`): calls for a plain fetch, at 150 a second on 12 shards | 46 | 26 | busy, one run |
| The same: calls to shards for a small repository's push, at 60 a second | 29 | 25 | |
| A lone fetch's reads do not rest: p50 of a fetch of trunk on an idle cluster, ms | 24 | 5 | busy, one run |

The host starved the later runs of the first pair, by 77 to 253 CPU-seconds, so their waits show nothing. The earlier 27 to 30 calls were at 400 pushes a second, where less is shared.

**The back-off matters more than the rest.** A batcher's gap was at most 4 ms, so a slow leader got up to 250 calls a second from each gateway. Once a call outlasts a
landing, each names an old version, and is sent trunk's whole record. We read that from the code, and have not isolated it on separate machines.

**Three other things made a full cluster do more.** None was measured alone.

- A poll for terms gave up after two hedges' time. The read was then sent again with its bundles, or went to ReadIndex: 2,265 times on one node, beside 3,038 pushes.
- A late relay was hedged with a call to the leader, by every gateway at once.
- The second hedge of a read of the index went on to all nine nodes of its ranking. On 126 full machines a push made 4.4 such calls, and not 2.

**The aggregator** calls each shard about 40 times a second on 24 shards, and 7 times on 256, for each kind of question. A gateway's checkpoint is a place in the aggregator's log,
since one of 256 shards is 36 KB. So a gateway scans again when its aggregator changes or takes over 1.5 s. It costs a trip and a rest: a small repository's push went from 10 ms to 12 or 16 on 12 idle shards.
Owners and changes are still two calls. No run had over 12 shards.

## On 24 machines

One run each at the whole target, on different machines. "After" also has changes to Raft, the runtime and the search for leaders.

| | `d74412dd` | After |
|---|---|---|
| For a unit: writes to the index; reads; terms; ReadIndex | 3.8; 4.8; 2.3; 0.75 | 2.7; 3.7; 1.9; 0.01 |
| Mean of a push's advertisement; of a listing, ms | 334; 385 | 40; 80 |
| The server's cores, against an aim of 33 | 43.2 | 39.8 |

## Hints stay

A fetch through one gateway must be known to the next push through any other, and neither request names the other's nodes.

| Option | Why not |
|---|---|
| Do not wait for the hint | A lease that follows at once is refused. |
| Leave it with the branch's leader | The push does not know the branch. |
| Carry it on the read of the seal | That puts 15,000 writes a second on trunk's leader, and has every push wait for it again. |
| One entry for both of a caller's sets | Many tokens under one user name would push out each other's hints. |
| No third copy | About 1% of the CPU, by the profile, for less slack. |
| **Ride on any call to the same node** | Chosen. The rest remains, as the bound on a link that carries nothing else. |

On 126 machines there are 16,000 links, so hardly anything is shared, and a fetch's hint costs its two calls.

## Fleets and tags

`WAYS='http minted tags' scripts/bench ways` on 12 quiet nodes, at 500 pushes a second for 8 s, in turn with `2f65cbc`. Nothing missed.

| | CPU for a unit at `2f65cbc`, ms | At `4a09b430` | Push p99 at `2f65cbc`, ms | At `4a09b430` |
|---|---|---|---|---|
| One token | 24.6, 22.3, 22.4 | 15.9, 15.6, 15.5 | 43, 40, 39 | 15, 15, 15 |
| Confined and read tokens, minted | | 16.5, 17.7, 15.9 | | 16, 24, 16 |
| 2,000 tags, and another every 3 s | 22.0, 24.4, 25.8 | 17.8, 19.0, 18.0 | 1,383, 45, 64 | 43, 36, 41 |

A unit costs 0.70 of what it did, where the aim is half. Tags are the worst, and we found nothing to cut but their bytes. The generator inflates and parses
each listing on the same cores, and we have not separated its part of that p99.

## What is left

The profile is flat. At the whole target a listing takes 4% of the CPU at the gateway and 4% at the leader, and Pebble 6%.
Each bundle is still allocated once at the gateway. With 2,000 listed tags a listing is 223 KB before compression, of which 80 KB are ids that cannot shrink.

## Finer points, as built

A fetch's hint is a *rider*: it leaves in the packet of the next call to its node, and makes a call of its own only if none comes within 150 ms.
The copies that no one waits for go with the next write.
